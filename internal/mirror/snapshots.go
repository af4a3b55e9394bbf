package mirror

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// positionPrefix begins the names of the snapshots that mirrors take for themselves, and that none copies.
const positionPrefix = ".mirror-"

// maxDenialCount failures show that a snapshot was taken at a path which the grants cover only in part.
const maxDenialCount = 3

// getPositionPrefix begins the names of this mirror's own snapshots.
func (m *Mirror) getPositionPrefix() string {
	digest := sha256.Sum256([]byte(m.destination.id))
	return fmt.Sprintf("%s%x-", positionPrefix, digest[:4])
}

// snapshotSurvey is how the snapshots of the two clusters differ.
type snapshotSurvey struct {
	// missing is sorted by revision.
	missing []*protocol.MirrorSnapshot
	// obsolete and moved are in the destination.
	obsolete []uint64
	moved    []*protocol.MirrorSnapshot
	// unusedPositions are this mirror's own snapshots that precede its position.
	unusedPositions []*protocol.Snapshot
}

type snapshotName struct{ path, name string }

// snapshotOrigin is equal for a snapshot and its copy, also after a failback has reversed the mirror.
type snapshotOrigin struct {
	id          uint64
	createdTime int64
}

// surveySnapshots trusts a recent list of the destination's snapshots if that shows no difference.
func (m *Mirror) surveySnapshots(ctx context.Context, state *protocol.MirrorState) (snapshotSurvey, error) {
	originals, err := m.source.listSnapshots(ctx, m.options.Path)
	if err != nil {
		return snapshotSurvey{}, err
	}
	if m.options.Follows && m.scheduler.Now() < m.copiesExpiryTime {
		survey, err := m.compareSnapshots(state, originals, m.snapshotCopies)
		if err == nil && len(survey.missing)+len(survey.obsolete)+len(survey.moved) == 0 {
			return survey, nil
		}
	}
	copies, err := m.destination.listSnapshots(ctx, m.options.Path)
	if err != nil {
		return snapshotSurvey{}, err
	}
	m.snapshotCopies, m.copiesExpiryTime = copies, m.scheduler.Now()+maxIdleInterval
	survey, err := m.compareSnapshots(state, originals, copies)
	if err == nil {
		survey.moved, err = m.selectMovedSnapshots(ctx, state, survey.moved)
	}
	return survey, err
}

// compareSnapshots leaves the candidates of selectMovedSnapshots in moved.
func (m *Mirror) compareSnapshots(
	state *protocol.MirrorState, originals, copies []*protocol.Snapshot,
) (survey snapshotSurvey, _ error) {
	byOrigin := map[snapshotOrigin]*protocol.Snapshot{}
	ownNames, newestIDs := map[snapshotName]bool{}, map[snapshotName]uint64{}
	for _, copied := range copies {
		byOrigin[snapshotOrigin{cmp.Or(copied.SourceId, copied.Id), copied.CreatedTime}] = copied
		if copied.SourceId == 0 {
			ownNames[snapshotName{copied.Path, copied.Name}] = true
		}
	}
	for _, original := range originals {
		newestIDs[snapshotName{original.Path, original.Name}] = original.Id
	}
	isMatched, prefix := map[uint64]bool{}, m.getPositionPrefix()
	for _, original := range originals {
		name := snapshotName{original.Path, original.Name}
		described := &protocol.MirrorSnapshot{
			SourceId: original.Id, Path: original.Path, Name: original.Name, CreatedTime: original.CreatedTime,
			Revision: original.Revision, Directory: original.Directory,
		}
		switch copied := cmp.Or(byOrigin[snapshotOrigin{original.Id, original.CreatedTime}],
			byOrigin[snapshotOrigin{original.SourceId, original.CreatedTime}]); {
		case isPosition(original.Name):
			if strings.HasPrefix(original.Name, prefix) && original.Path == m.options.Path &&
				original.Revision < state.Position.GetRevision() {
				survey.unusedPositions = append(survey.unusedPositions, original)
			}
		case newestIDs[name] != original.Id: // No command can select it.
		case copied != nil:
			if isMatched[copied.Id] = true; copied.Path != original.Path && copied.SourceId != 0 {
				described.Id, described.StagedPath = copied.Id, copied.Path
				survey.moved = append(survey.moved, described)
			}
		case ownNames[name]:
			return survey, &ConflictError{original.Path, fmt.Sprintf(
				"%q in the destination has a snapshot %q that the mirror did not create, and that only `cowstore snapshot rm` "+
					"removes", original.Path, original.Name)}
		case m.denialCounts[original.Id] < maxDenialCount:
			survey.missing = append(survey.missing, described)
		}
	}
	for _, copied := range copies {
		if copied.SourceId != 0 && !isMatched[copied.Id] {
			survey.obsolete = append(survey.obsolete, copied.Id)
		}
	}
	slices.SortStableFunc(survey.missing, func(a, b *protocol.MirrorSnapshot) int {
		return cmp.Compare(a.Revision, b.Revision)
	})
	return survey, nil
}

// selectMovedSnapshots takes snapshots whose StagedPath is their path in the destination. It drops those that are where
// the position has their directory, because they will follow its rename.
func (m *Mirror) selectMovedSnapshots(
	ctx context.Context, state *protocol.MirrorState, candidates []*protocol.MirrorSnapshot,
) ([]*protocol.MirrorSnapshot, error) {
	if state.Position.GetView() == nil {
		return nil, nil
	}
	var inodes []uint64
	for _, candidate := range candidates {
		inodes = append(inodes, candidate.Directory)
	}
	directories, err := m.newSourceReader(state.Position.View).findInodes(ctx, inodes)
	if isViewError(err) {
		return nil, nil
	}
	return slices.DeleteFunc(candidates, func(candidate *protocol.MirrorSnapshot) bool {
		currentPath := candidate.StagedPath
		candidate.Path, candidate.StagedPath = cmp.Or(directories[candidate.Directory].GetPath(), candidate.Path), ""
		return candidate.Path == currentPath
	}), err
}

func limitSnapshotCount[Item any](items []Item) []Item {
	return items[:min(len(items), limits.MaxSnapshotsPerMirrorCommit)]
}

// takePosition returns a new snapshot of the source, which expires after the hold.
func (m *Mirror) takePosition(ctx context.Context) (*protocol.MirrorPoint, error) {
	root, name := m.options.Path, m.getPositionPrefix()+formatIdentifier(m.drawIdentifier())
	_, err := submitAlone(ctx, m.source, protocol.CreateSnapshot,
		func(request *protocol.CommitRequest) *protocol.CreateSnapshotRequest {
			return &protocol.CreateSnapshotRequest{
				Attempt: request.Attempt, Path: root, Name: name, Lifetime: int64(m.options.Hold),
			}
		})
	if err != nil {
		return nil, err
	}
	opened, err := catalogclient.Call(ctx, m.source.catalog, protocol.OpenView,
		&protocol.OpenViewRequest{Path: root, SnapshotName: name})
	if err != nil {
		return nil, err
	}
	return &protocol.MirrorPoint{View: opened.View, Revision: opened.View.Revision, Time: opened.Snapshot.CreatedTime}, nil
}

// removePositions ignores failures: another worker may be first, and the snapshots expire.
func (m *Mirror) removePositions(ctx context.Context, positions []*protocol.Snapshot) {
	for _, position := range positions {
		_, _ = submitAlone(ctx, m.source, protocol.RemoveSnapshot,
			func(request *protocol.CommitRequest) *protocol.RemoveSnapshotRequest {
				return &protocol.RemoveSnapshotRequest{Attempt: request.Attempt, Path: position.Path, Name: position.Name}
			})
	}
}

func isPosition(snapshotName string) bool { return strings.HasPrefix(snapshotName, positionPrefix) }
