package cowstore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/base/outage"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/client/admission"
	"github.com/timbrel-animation/cowstore/internal/client/content"
	"github.com/timbrel-animation/cowstore/internal/client/session"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

const (
	turnExtensionInterval = protocol.TurnTimeout / 4
	// maxExpiredTurnCount is the number of rebases longer than protocol.MaxTurnDuration after which a conflict is final.
	maxExpiredTurnCount = 3
	// maxExportingOperationCount keeps a commit with its tree nodes far below limits.MaxCommitSize.
	maxExportingOperationCount = 8
)

// turnState describes the turns that a Commit takes among the writers of its files.
type turnState struct {
	// stopExtending is nil while it holds none.
	stopExtending context.CancelFunc
	// grantedAt is the start of the first turn that it holds.
	grantedAt    time.Duration
	expiredCount int
	// hasSlowRebase means that repeating a whole rebase might outlast its turn.
	hasSlowRebase bool
	// commitPermit is that of the running Commit, until it first waits for a turn. The wait is no sign of overload, and
	// must not hold back the client's other operations.
	commitPermit *admission.Permit
}

// WaitForTurn waits behind the other writers that compete for the existing file at path. Their commits then wait for
// this transaction's next attempt, for at most 20 s, or 2 s after Abort. A program that keeps getting ErrConflict calls
// it before it opens the file again.
func (t *Transaction) WaitForTurn(ctx context.Context, path string) error {
	path, err := limits.CleanEntryPath(path)
	if err != nil {
		return err
	}
	request := t.newTurnRequest(path, nil)
	_, err = pollForTurn(func() (*protocol.LookupResponse, error) {
		return catalogclient.Call(ctx, t.client.catalog, protocol.WaitForTurn, request)
	})
	if err != nil {
		return err
	}
	return t.modify(func() error {
		t.startExtendingTurns(t.ctx)
		return nil
	})
}

func (t *Transaction) releaseCommitPermit() {
	if permit := t.turns.commitPermit; permit != nil {
		permit.Release()
		t.turns.commitPermit = nil
	}
}

func (t *Transaction) getPollInterval() time.Duration { return t.client.options.timeout / 3 }

func (t *Transaction) newTurnRequest(path string, additionalPaths []string) *protocol.WaitForTurnRequest {
	return &protocol.WaitForTurnRequest{
		Path: path, Transaction: uint64(t.ID()), AdditionalPaths: additionalPaths,
		PollInterval: int64(t.getPollInterval()),
	}
}

// pollForTurn repeats requestTurn while its queue advances, so the timeout bounds only a wait without progress.
func pollForTurn[Result any](requestTurn func() (Result, error)) (Result, error) {
	for {
		if result, err := requestTurn(); !errors.Is(err, errcode.Locked) {
			return result, err
		}
	}
}

// startExtendingTurns keeps the transaction's turns from timing out until stopExtendingTurns.
func (t *Transaction) startExtendingTurns(ctx context.Context) {
	if t.turns.stopExtending != nil {
		return
	}
	scheduler, request := t.client.options.scheduler, &protocol.WaitForTurnRequest{Transaction: uint64(t.ID())}
	ctx, t.turns.stopExtending = scheduler.WithTimeout(ctx, outage.Timeout)
	t.turns.grantedAt = scheduler.Now()
	t.upload.Operation.ClearLateness()
	scheduler.Go(func() {
		for sched.Sleep(ctx, scheduler, turnExtensionInterval) == nil {
			// A turn that is lost costs another attempt.
			_, _ = catalogclient.Call(ctx, t.client.catalog, protocol.WaitForTurn, request)
		}
	})
}

func (t *Transaction) stopExtendingTurns() {
	if t.turns.stopExtending == nil {
		return
	}
	t.turns.stopExtending()
	t.turns.stopExtending = nil
	duration := t.client.options.scheduler.Now() - t.turns.grantedAt
	t.turns.hasSlowRebase = t.turns.hasSlowRebase || duration >= protocol.MaxTurnDuration/2
	if duration >= protocol.MaxTurnDuration {
		t.turns.expiredCount++
	}
}

// exportTreeNodes returns the nodes that save the next holders of the transaction's turn their reads. encoded has the
// transaction's operations.
func (t *Transaction) exportTreeNodes(ctx context.Context, encoded []*protocol.Operation) (nodes []*protocol.TreeNode) {
	if t.turns.stopExtending == nil || t.lease.Level < feature.Level3 || len(encoded) > maxExportingOperationCount {
		return nil
	}
	for index, operation := range t.operations {
		if file := operation.file; file != nil && file.options.expectedVersion != 0 {
			root := encoded[index].GetWrite().GetRoot()
			nodes = append(nodes, t.client.blocks.ExportNodes(root, file.writer.ListWrittenLeaves(ctx))...)
		}
	}
	return nodes
}

// rebaseFiles rebases every file that has one of the options kinds. The first request takes one turn for the paths of
// all operations. A leader of v0.2.0 grants a turn for each request, so the sort keeps it free of deadlocks.
func (t *Transaction) rebaseFiles(ctx context.Context, kinds optionKind) error {
	files := slices.DeleteFunc(t.listFiles(), func(f *File) bool {
		return !f.options.has(kinds) || f.options.expectedVersion == 0
	})
	slices.SortFunc(files, func(a, b *File) int { return strings.Compare(a.base.File.Path, b.base.File.Path) })
	var additionalPaths []string
	for _, operation := range t.operations {
		additionalPaths = append(additionalPaths, operation.getPath())
	}
	for _, file := range files {
		if _, err := file.rebase(ctx, additionalPaths...); err != nil {
			return err
		}
		additionalPaths = nil
	}
	return nil
}

// rebase waits for the file's turn and moves its edit onto the current version, if that is not its base already. It
// returns false, and changes nothing, if that would overwrite another writer's change. The turn also covers
// additionalPaths.
func (f *File) rebase(ctx context.Context, additionalPaths ...string) (bool, error) {
	// The edit has been uploaded, so its requests must not be shed as those of a new operation.
	isRebased, err := f.moveToCurrentVersion(rpc.WithPriority(ctx, flow.PriorityHigh), additionalPaths)
	if err != nil {
		return false, fmt.Errorf("rebase %q: %w", f.options.path, f.transaction.lease.ExplainError(ctx, f.base, err))
	}
	return isRebased, nil
}

func (f *File) moveToCurrentVersion(ctx context.Context, additionalPaths []string) (bool, error) {
	t := f.transaction
	request := t.newTurnRequest(f.options.path, additionalPaths)
	t.releaseCommitPermit()
	request.BlockIndexes = f.writer.ListWrittenLeaves(ctx)
	var preview *previewRebase
	defer func() { preview.discard() }()
	current, err := pollForTurn(func() (*session.Pin, error) {
		return t.client.session.OpenVersion(ctx, func() (*protocol.LookupResponse, error) {
			request.AcceptsPreview, request.FollowsPreview = preview == nil && !t.turns.hasSlowRebase, false
			response, err := t.requestTurn(ctx, request)
			if root := response.GetPreviewRoot(); root != nil {
				preview = f.startPreviewRebase(ctx, root)
				request.AcceptsPreview, request.FollowsPreview = false, true
				return t.requestTurn(ctx, request)
			}
			return response, err
		})
	})
	if errors.Is(err, errcode.NotFound) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	defer current.Release()
	t.startExtendingTurns(ctx)
	if current.File.Version == f.base.File.Version {
		return true, nil
	}
	writer := preview.takeWriter(current.File.Root)
	if writer == nil {
		if writer, err = f.rebaseWriter(ctx, current.File.Root); writer == nil {
			return false, err
		}
	}

	t.mutex.Lock()
	defer t.mutex.Unlock()
	f.releaseResources()
	f.writer, f.base = writer, t.client.session.PinVersion(current.File)
	f.options.expectedVersion = Version(current.File.Version)
	return true, nil
}

func (t *Transaction) requestTurn(
	ctx context.Context, request *protocol.WaitForTurnRequest,
) (*protocol.LookupResponse, error) {
	response, err := catalogclient.Call(ctx, t.client.catalog, protocol.WaitForTurn, request)
	t.client.blocks.ImportNodes(response.GetTreeNodes())
	return response, err
}

// rebaseWriter returns the file's edit on root, or nil if it conflicts with that.
func (f *File) rebaseWriter(ctx context.Context, root *protocol.Root) (*content.Writer, error) {
	conflicts, err := f.writer.ConflictsWith(ctx, root, f.options.allowsGrowth)
	switch {
	case conflicts || err != nil:
		return nil, err
	case f.transaction.turns.hasSlowRebase:
		return f.writer.RebaseIncrementally(ctx, root)
	}
	return f.writer.Rebase(ctx, root)
}
