package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

const (
	// pollInterval is the time between two checks of an unchanged source.
	pollInterval = 250 * time.Millisecond
	// minPositionInterval bounds the rate of the mirror's own snapshots. A dead client delays the release of removed ones
	// by lease_ttl, and they count toward limits.MaxSnapshotsPerDirectory until then.
	minPositionInterval = time.Second
	// maxIdleInterval bounds the age of the position of an unchanged source.
	maxIdleInterval = time.Minute
	// operationsPerInode is the most that a changed entry needs: two renames and a write. One is spare.
	operationsPerInode = 4
)

func newRevisionPoint(revision uint64, unixTime int64) *protocol.MirrorPoint {
	return &protocol.MirrorPoint{View: &protocol.View{Revision: revision, Path: "/"}, Revision: revision, Time: unixTime}
}

// backlog is what the log has after the position.
type backlog struct {
	// firstTime is that of the first change, or of the position if the log does not reach it. It is 0 without changes.
	firstTime int64
	// limit is the last revision that one commit can reach, or nil if that is the end of the log.
	limit *protocol.MirrorPoint
	// now is the source's time.
	now int64
	// restoredEra is the source's era if a restore from a backup may have undone the position, and otherwise 0.
	restoredEra uint64
}

// getQuietRevision returns the last revision at which the source is known to have been as at the position.
func (m *Mirror) getQuietRevision(state *protocol.MirrorState) uint64 {
	if m.quietStart == state.Position.Revision {
		return max(m.quietStart, m.quietEnd)
	}
	return state.Position.Revision
}

func (m *Mirror) readBacklog(ctx context.Context, state *protocol.MirrorState) (result backlog, _ error) {
	if state.Position.View != nil {
		inodes := map[uint64]bool{}
		var last *protocol.MirrorChange
		var lastComplete *protocol.MirrorPoint
		for page, err := range m.source.scanChanges(ctx, m.options.Path, m.getQuietRevision(state), 0) {
			if isCursorInvalid(err) {
				break
			} else if err != nil {
				return result, err
			}
			result.now = page.Time
			for _, change := range page.Changes {
				if last != nil && change.Revision != last.Revision {
					lastComplete = newRevisionPoint(last.Revision, last.Time)
				}
				for _, inode := range change.Inodes {
					inodes[inode] = true
				}
				result.firstTime, last = cmp.Or(result.firstTime, change.Time), change
				if len(inodes) > m.operationLimit/operationsPerInode && lastComplete != nil {
					result.limit = lastComplete
					return result, nil
				}
			}
			if page.Position >= page.EndPosition {
				if last == nil {
					m.quietStart, m.quietEnd = state.Position.Revision, protocol.GetChangeRevision(page.EndPosition)
				}
				return result, nil
			}
		}
	}
	end, err := m.source.readLogEnd(ctx, m.options.Path)
	result = backlog{firstTime: state.Position.Time, now: end.Time}
	if era := block.GetEra(end.Revision); state.Position.Revision != 0 && era != block.GetEra(state.Position.Revision) {
		result.restoredEra = era
	}
	return result, err
}

// runIdlePhase begins a step if there is work. Without Follows, it reports whether the destination has all that the
// source had at goalRevision. isOwn means that this worker has just written state, and so needs no claim to go on.
func (m *Mirror) runIdlePhase(
	ctx context.Context, state *protocol.MirrorState, isOwn bool, goalRevision uint64,
) (isDone bool, err error) {
	var snapshots snapshotSurvey
	group := sched.NewGroup(m.scheduler, 0)
	group.Go(func() (err error) {
		snapshots, err = m.surveySnapshots(ctx, state)
		return err
	})
	changes, err := m.readBacklog(ctx, state)
	if err := cmp.Or(err, group.Wait()); err != nil {
		return false, err
	}
	// The destination may have the only copy of what the restore has undone. Overwrites covers no later restore.
	if changes.restoredEra != 0 && (!m.options.Overwrites || changes.restoredEra != block.GetEra(goalRevision)) {
		return false, &ConflictError{m.options.Path, fmt.Sprintf(
			"the source was restored from a backup, so %q in the destination may have changes that the source has lost",
			m.options.Path)}
	}
	m.currentTime.Store(cmp.Or(changes.firstTime, changes.now))
	group.Go(func() error {
		m.removePositions(ctx, snapshots.unusedPositions)
		return nil
	})
	defer group.Wait() //nolint:errcheck // It has no error.
	age := time.Duration(changes.now - state.Position.Time)
	hasSnapshotWork := len(snapshots.obsolete)+len(snapshots.moved) > 0 ||
		len(snapshots.missing) > 0 && (m.options.Follows || snapshots.missing[0].Revision <= goalRevision)
	switch {
	case hasSnapshotWork:
	case !m.options.Follows:
		if state.Position.View != nil && state.Position.Revision >= goalRevision {
			return true, nil
		}
	case changes.firstTime == 0 && age < min(maxIdleInterval, m.options.MaxLag/4, m.options.Hold/4):
		return false, sched.Sleep(ctx, m.scheduler, pollInterval)
	case changes.limit == nil && age >= 0 && age < minPositionInterval:
		if err := sched.Sleep(ctx, m.scheduler, minPositionInterval-age); err != nil {
			return false, err
		}
	}
	if isOwn {
		return false, m.beginStep(ctx, state, changes, snapshots)
	}
	claim, err := catalogclient.Call(ctx, m.destination.catalog, protocol.ClaimMirrorTasks,
		&protocol.ClaimMirrorTasksRequest{Path: m.options.Path, Phase: state.Phase, Worker: m.workerID})
	switch {
	case err != nil || claim.Generation != state.Generation:
		return false, err
	case !claim.IsCoordinator:
		return false, sched.Sleep(ctx, m.scheduler, claimInterval)
	}
	return false, m.beginStep(ctx, state, changes, snapshots)
}

func (m *Mirror) beginStep(
	ctx context.Context, state *protocol.MirrorState, changes backlog, snapshots snapshotSurvey,
) (err error) {
	next := m.newPhase(state)
	if next.Target, err = m.chooseTarget(ctx, state, changes.limit, snapshots.missing); err != nil {
		return err
	}
	// An obsolete snapshot may have the name of a missing one.
	if len(limitSnapshotCount(snapshots.obsolete)) == len(snapshots.obsolete) {
		// The newest come first, because those of the target's revision need no copy of their directory.
		for _, missing := range slices.Backward(snapshots.missing) {
			if missing.Revision <= next.Target.Revision {
				next.Snapshots = append(next.Snapshots, missing)
			}
		}
		next.Snapshots = limitSnapshotCount(next.Snapshots)
	}
	return m.commitOperations(ctx, nil, &protocol.MirrorUpdate{
		Generation: state.Generation, State: next,
		RemovedSnapshots: limitSnapshotCount(snapshots.obsolete), MovedSnapshots: limitSnapshotCount(snapshots.moved),
	})
}

// chooseTarget returns the first readable one of: the revisions of missing snapshots up to limit, limit, and now.
func (m *Mirror) chooseTarget(
	ctx context.Context, state *protocol.MirrorState, limit *protocol.MirrorPoint, missing []*protocol.MirrorSnapshot,
) (*protocol.MirrorPoint, error) {
	// A first copy may take longer than the retention of a revision.
	acceptsRevision := state.Position.View != nil && !state.RequiresSnapshot
	if state.Position.View == nil && len(missing) > 0 {
		// Entries of an unknown revision may be newer than any snapshot, as after a failback.
		if err := m.checkEmpty(ctx); errors.Is(err, errcode.Conflict) {
			missing = nil
		} else if err != nil {
			return nil, err
		}
	}
	var candidates []*protocol.MirrorPoint
	for _, snapshot := range missing {
		point := newRevisionPoint(snapshot.Revision, snapshot.CreatedTime)
		switch {
		case snapshot.Revision <= state.Position.Revision:
		case acceptsRevision && limit != nil && snapshot.Revision > limit.Revision:
		case snapshot.Path == m.options.Path:
			point.View = m.newSnapshotReader(snapshot).view
			candidates = append(candidates, point)
		case acceptsRevision:
			candidates = append(candidates, point)
		}
	}
	if acceptsRevision && limit != nil {
		candidates = append(candidates, limit)
	}
	for _, candidate := range candidates {
		root, err := m.newSourceReader(candidate.View).findPath(ctx, m.options.Path)
		if isDirectory(root) || err != nil && !isViewError(err) {
			return candidate, err
		}
	}
	target, err := m.takePosition(ctx)
	if errors.Is(err, errcode.QuotaExceeded) && acceptsRevision {
		// The position holds more than reader_snapshot_limit, and only a step ends that.
		if root, _ := m.newSourceReader(nil).findPath(ctx, m.options.Path); isDirectory(root) {
			return m.source.readLogEnd(ctx, m.options.Path)
		}
	}
	return target, err
}
