// Package mirror keeps a directory of one cluster equal to a revision of that directory in another.
//
// It moves the destination from a position to a target in steps. Any number of processes may run one mirror: they
// divide a step's data among them, and one publishes it in a single commit. docs/internals/mirror.md has the protocol.
package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/outage"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/client/session"
	"github.com/timbrel-animation/cowstore/internal/mirror/familycopy"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// The defaults of Options.
const (
	DefaultHold       = 24 * time.Hour
	DefaultMaxLag     = 10 * time.Minute
	DefaultBufferSize = 128 << 20
)

var retryBackoff = sched.Backoff{Initial: 250 * time.Millisecond, Limit: 10 * time.Second}

// Options configure a Mirror.
type Options struct {
	// Path is the directory in both clusters.
	Path   string
	Logger *slog.Logger
	// Follows makes Run wait for new changes, and retry after failures that may pass.
	Follows bool
	// Overwrites lets Run replace what the destination has at its start, although this mirror did not write it.
	Overwrites bool
	// Hold is the lifetime of the source's snapshot of the position.
	Hold time.Duration
	// MaxLag is the age of the position from which the destination's status has an alert.
	MaxLag time.Duration
	// BufferSize bounds the bytes in transit, and BytesPerSecond their rate unless it is 0.
	BufferSize, BytesPerSecond int64
}

// Mirror is one worker of a mirror. Only GetStatistics may run concurrently with another method.
type Mirror struct {
	options             Options
	scheduler           sched.Scheduler
	source, destination *Cluster
	destinationTree     *treeReader
	copier              *familycopy.Copier
	// stepPath is the part of the staging directory that each step removes.
	stagingPath, stepPath string
	workerID              uint64
	// operationLimit bounds the commit that publishes a step.
	operationLimit     int
	partSize, taskSize int64

	// isAttached means that the destination has had this mirror's row.
	isAttached bool
	// createdTime is that of the source's directory, in Unix nanoseconds.
	createdTime int64
	// writtenState is the row that this worker has just committed, or nil. It saves the next phase a round trip.
	writtenState *protocol.MirrorState
	// failureTime is when the run of failures began, or 0 after any progress.
	failureTime time.Duration
	// workerCount is that of the last step, or 0.
	workerCount uint32
	// planned is the last step, or nil.
	planned *step
	// denialCounts has the steps that each snapshot of the source has failed for lack of a grant.
	denialCounts map[uint64]int
	// snapshotCopies is the last list of the destination's snapshots.
	snapshotCopies   []*protocol.Snapshot
	copiesExpiryTime time.Duration
	// The source had no change in the revisions (quietStart, quietEnd].
	quietStart, quietEnd uint64

	stepCount, failureCount, pendingBytes atomic.Int64
	// currentTime is the last at which the source is known to have been as the destination, in Unix nanoseconds.
	currentTime atomic.Int64
}

var (
	// errSuperseded means that the row has changed since it was read.
	errSuperseded = errors.New("another writer has changed the mirror's state")
	// errOperationConflict is a conflict of a commit whose generation is current.
	errOperationConflict = errors.New("the destination differs from the mirror's position")
)

// ConflictError means that the destination has something that the mirror did not write. It matches errcode.Conflict.
type ConflictError struct{ Path, Message string }

func (e *ConflictError) Error() string { return e.Message }
func (e *ConflictError) Unwrap() error { return errcode.Conflict }

func cleanRoot(text string) (string, error) {
	root, err := limits.CleanEntryPath(text)
	if root == "/" {
		err = errcode.InvalidArgument.Errorf(`"/" cannot be mirrored: run a mirror for each directory in it`)
	}
	return root, err
}

// New returns a Mirror. It makes no request.
func New(source, destination *Cluster, options Options) (*Mirror, error) {
	root, err := cleanRoot(options.Path)
	switch {
	case err != nil:
		return nil, err
	case source.id == destination.id:
		return nil, errcode.InvalidArgument.Errorf("the source and the destination are both cluster %q", source.id)
	}
	options.Path, options.Hold = root, cmp.Or(options.Hold, DefaultHold)
	options.MaxLag = cmp.Or(options.MaxLag, DefaultMaxLag)
	options.BufferSize = cmp.Or(options.BufferSize, DefaultBufferSize)
	m := &Mirror{
		options: options, scheduler: source.scheduler, source: source, destination: destination,
		destinationTree: &treeReader{cluster: destination, root: root},
		stagingPath:     protocol.GetMirrorStagingPath(root), operationLimit: limits.MaxOperationsPerMirrorCommit,
		partSize: defaultPartSize, taskSize: defaultTaskSize, denialCounts: map[uint64]int{},
	}
	m.stepPath, m.workerID = path.Join(m.stagingPath, "step"), m.drawIdentifier()
	m.copier = familycopy.NewCopier(m.scheduler, source.blocks, destination.blocks,
		familycopy.NewBudget(m.scheduler, options.BufferSize, options.BytesPerSecond))
	return m, nil
}

// drawIdentifier returns a random number other than 0.
func (m *Mirror) drawIdentifier() uint64 { return max(m.scheduler.Uint64(), 1) }

func formatIdentifier(identifier uint64) string { return fmt.Sprintf("%016x", identifier) }

// Run returns nil once the destination has all that the source had at the call. With Follows, it returns only an error,
// such as that of ctx.
func (m *Mirror) Run(ctx context.Context) error {
	defer func() { m.planned.releasePins() }()
	var goal *protocol.MirrorPoint
	for failureCount := 0; ctx.Err() == nil; {
		var isDone bool
		var err error
		if goal == nil {
			goal, err = m.connectClusters(ctx)
		}
		if err == nil {
			isDone, err = m.runPhase(ctx, goal)
		}
		switch {
		case isDone:
			return nil
		case err == nil || errors.Is(err, errSuperseded) || ctx.Err() != nil:
			failureCount, m.failureTime = 0, 0
		case !m.isRetryable(err, failureCount):
			return err
		default:
			m.writtenState = nil
			m.recordFailure()
			m.options.Logger.Warn("the mirror will try again", "error", err)
			_ = sched.Sleep(ctx, m.scheduler, retryBackoff.DrawDelay(m.scheduler, failureCount))
			failureCount++
		}
	}
	return ctx.Err()
}

func (m *Mirror) recordFailure() {
	m.failureCount.Add(1)
	if m.failureTime = cmp.Or(m.failureTime, max(m.scheduler.Now(), 1)); m.isStalled() {
		m.planned.releasePins()
	}
}

// isStalled reports whether the worker has failed for longer than Hold, and so must let its snapshots expire.
func (m *Mirror) isStalled() bool {
	return m.failureTime != 0 && m.scheduler.Now()-m.failureTime > m.options.Hold
}

// isRetryable takes an error that follows failureCount others without any progress.
func (m *Mirror) isRetryable(err error, failureCount int) bool {
	const maxInterruptionCount = 3
	switch errcode.Classify(err) {
	case errcode.Conflict, errcode.PermissionDenied, errcode.InvalidArgument, errcode.NotFound, errcode.NotDirectory,
		errcode.UnsupportedVersion:
		return false
	case errcode.OutcomeUnknown, errcode.LeaseExpired, errcode.Aborted:
		// The row tells what has been committed.
		return m.options.Follows || failureCount < maxInterruptionCount
	}
	return m.options.Follows
}

// connectClusters returns the source's present.
func (m *Mirror) connectClusters(ctx context.Context) (*protocol.MirrorPoint, error) {
	if err := m.destination.requireLevel(ctx); err != nil {
		return nil, fmt.Errorf("destination: %w", err)
	}
	var present *protocol.MirrorPoint
	var root *entry
	err := m.source.requireLevel(ctx)
	if err == nil {
		present, err = m.source.readLogEnd(ctx, m.options.Path)
	}
	if err == nil {
		root, err = m.newSourceReader(nil).findPath(ctx, m.options.Path)
	}
	switch {
	case err != nil:
	case root == nil:
		err = errcode.NotFound.Errorf("%q does not exist", m.options.Path)
	case !isDirectory(root):
		err = errcode.NotDirectory.Errorf("%q is not a directory", m.options.Path)
	default:
		m.createdTime = root.CommitTime
		return present, nil
	}
	return nil, fmt.Errorf("source: %w", err)
}

func (m *Mirror) readState(ctx context.Context) (*protocol.MirrorState, error) {
	state, err := catalogclient.Call(ctx, m.destination.catalog, protocol.GetMirror,
		&protocol.GetMirrorRequest{Path: m.options.Path})
	if err != nil {
		return nil, fmt.Errorf("destination: %w", err)
	}
	state.Position = cmp.Or(state.Position, &protocol.MirrorPoint{})
	return state, nil
}

func (m *Mirror) runPhase(ctx context.Context, goal *protocol.MirrorPoint) (isDone bool, err error) {
	state, isOwn := m.writtenState, m.writtenState != nil
	if m.writtenState = nil; state == nil {
		if state, err = m.readState(ctx); err != nil {
			return false, err
		}
	}
	if m.planned != nil && m.planned.phase != state.Phase {
		m.planned.releasePins()
		m.planned = nil
	}
	if state.Generation == 0 || state.SourceCluster != m.source.id || state.ForeignPath != "" {
		return false, m.attachDestination(ctx, state, goal.Time)
	}
	m.isAttached = true
	m.currentTime.Store(max(m.currentTime.Load(), state.Position.Time))
	if state.Target == nil {
		return m.runIdlePhase(ctx, state, isOwn, goal.Revision)
	}
	if err = m.runStep(outage.NewContext(ctx, m.destination.outage), state, isOwn); err == nil {
		m.stepCount.Add(1)
		return false, nil
	}
	if m.planned != nil {
		state = m.planned.latestState
	}
	return false, m.recoverStep(ctx, state, err)
}

func (m *Mirror) runStep(ctx context.Context, state *protocol.MirrorState, isOwn bool) (err error) {
	startTime := m.scheduler.Now()
	if m.planned == nil {
		if m.planned, err = m.planStep(ctx, state); err != nil {
			return err
		}
	}
	plannedTime := m.scheduler.Now()
	stagedTime, err := m.planned.runTasks(ctx, state, isOwn)
	if err == nil {
		m.options.Logger.Debug("published a step", "entry_count", len(m.planned.pairs), "task_count", len(m.planned.tasks),
			"plan_time", plannedTime-startTime, "transfer_time", stagedTime-plannedTime,
			"commit_time", m.scheduler.Now()-stagedTime, "age", m.scheduler.WallTime().Sub(time.Unix(0, state.Target.Time)))
	}
	return err
}

func isViewError(err error) bool {
	_, ok := errors.AsType[*viewError](err)
	return ok
}

// recoverStep gives up a view that has made the step fail. It returns cause if there is none.
func (m *Mirror) recoverStep(ctx context.Context, state *protocol.MirrorState, cause error) error {
	if errors.Is(cause, errSuperseded) || errcode.IsTransient(cause) || ctx.Err() != nil {
		return cause
	}
	// A step that another worker has ended, or a revoked grant, causes any error, and tells nothing about the views.
	if err := m.checkGeneration(ctx, state.Generation); err != nil {
		return err
	}
	if _, err := m.source.readLogEnd(ctx, m.options.Path); err != nil {
		return fmt.Errorf("source: %w", err)
	}
	// The blocks of an expired view read as lost.
	failure, _ := errors.AsType[*viewError](cause)
	for _, view := range [...]*protocol.View{state.Target.View, state.Position.View} {
		if failure == nil && view != nil {
			_, err := m.newSourceReader(view).findPath(ctx, m.options.Path)
			failure, _ = errors.AsType[*viewError](err)
		}
	}
	next := m.newPhase(state)
	switch {
	case failure == nil:
		if isTargetError(cause) {
			m.abandonTarget(ctx, state)
		}
		return cause
	case proto.Equal(failure.view, state.Position.View):
		next.Target, next.Snapshots, next.Position.View = state.Target, state.Snapshots, nil
		if failure.view.Snapshot != 0 {
			next.Position.View = newRevisionPoint(state.Position.Revision, 0).View
		}
	case failure.view.Snapshot == 0:
		next.RequiresSnapshot = true
	case errors.Is(failure, errcode.PermissionDenied):
		// Its directory may have left the grants during the step, and may come back.
		if m.denialCounts[failure.view.Snapshot]++; m.denialCounts[failure.view.Snapshot] == maxDenialCount {
			m.options.Logger.Warn("skipping a snapshot that the mirror may not read", "error", failure)
		}
	case !errors.Is(failure, errcode.Stale):
		return cause
	}
	m.options.Logger.Info("the source can no longer show a revision", "revision", failure.view.Revision, "error", failure)
	return m.commitOperations(ctx, nil, &protocol.MirrorUpdate{Generation: state.Generation, State: next})
}

// isTargetError reports whether a change in the source, such as a deletion, may end a step's err.
func isTargetError(err error) bool {
	switch errcode.Classify(err) {
	case errcode.QuotaExceeded, errcode.NoSpace, errcode.LimitExceeded, errcode.Corrupt:
		return true
	}
	return false
}

// abandonTarget makes the next attempt choose a later target. The staged contents remain. It ignores failures, after
// which the step is repeated.
func (m *Mirror) abandonTarget(ctx context.Context, state *protocol.MirrorState) {
	update := &protocol.MirrorUpdate{Generation: state.Generation, State: m.newPhase(state)}
	if m.commitOperations(ctx, nil, update) != nil {
		return
	}
	snapshots, _ := m.source.listSnapshots(ctx, m.options.Path)
	m.removePositions(ctx, slices.DeleteFunc(snapshots, func(snapshot *protocol.Snapshot) bool {
		return snapshot.Id != state.Target.View.GetSnapshot() || !isPosition(snapshot.Name)
	}))
}

// newPhase returns the successor of state, without a target.
func (m *Mirror) newPhase(state *protocol.MirrorState) *protocol.MirrorState {
	return &protocol.MirrorState{
		Path: m.options.Path, SourceCluster: m.source.id, Generation: m.drawIdentifier(), Phase: m.drawIdentifier(),
		Position: proto.CloneOf(state.Position), MaxLag: int64(m.options.MaxLag), RequiresSnapshot: state.RequiresSnapshot,
	}
}

func (m *Mirror) checkGeneration(ctx context.Context, generation uint64) error {
	state, err := m.readState(ctx)
	if err == nil && state.Generation != generation {
		return errSuperseded
	}
	return err
}

// commitOperations is commitTransaction in a new transaction.
func (m *Mirror) commitOperations(
	ctx context.Context, operations []*protocol.Operation, update *protocol.MirrorUpdate,
) error {
	transaction, err := m.destination.session.Begin(ctx)
	if err != nil {
		return err
	}
	defer transaction.Abandon()
	m.writtenState = nil
	if _, err = m.commitTransaction(ctx, transaction, operations, update); err == nil {
		m.writtenState = update.State
	}
	return err
}

// commitTransaction returns the entry of each operation, or errSuperseded if the row has another generation.
func (m *Mirror) commitTransaction(
	ctx context.Context, transaction *session.Transaction, operations []*protocol.Operation, update *protocol.MirrorUpdate,
) ([]*entry, error) {
	update.Path = m.options.Path
	result, err := submitAttempt(ctx, m.destination, transaction, protocol.Commit,
		func(request *protocol.CommitRequest) *protocol.CommitRequest {
			request.Operations, request.Mirror = operations, update
			return request
		})
	switch {
	case err == nil:
		return result.Files, nil
	case errors.Is(err, errcode.Conflict):
		return nil, cmp.Or(m.checkGeneration(ctx, update.Generation), fmt.Errorf("%w: %w", errOperationConflict, err))
	}
	return nil, fmt.Errorf("destination: %w", err)
}
