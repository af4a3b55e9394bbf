package combiner

import (
	"cmp"
	"context"
	"fmt"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/client/content"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// treeWorker does all of the combiner's work that involves block servers. It reads no catalog state.
type treeWorker struct {
	options *Options
	blocks  *blockio.Client
	content *content.Client
}

// newTreeWorker returns a treeWorker whose blocks the caller closes.
func newTreeWorker(options *Options) *treeWorker {
	blocks := blockio.New(blockio.Options{
		Scheduler: options.Scheduler, Caller: options.Caller, Catalog: options.CatalogClient, Timeout: requestTimeout,
		CacheSize: content.FoldCacheSize, ReadsWrittenNodes: true,
	})
	return &treeWorker{options, blocks, content.NewClient(options.Scheduler, blocks)}
}

// foldPatches tests each patch against the tree folded so far, and uploads the new tree nodes.
func (w *treeWorker) foldPatches(ctx context.Context, request *protocol.FoldRequest) *protocol.FoldResponse {
	response := &protocol.FoldResponse{}
	transaction := block.TransactionID(request.Transaction)
	token := w.options.TokenKey.Sign(w.options.Identity.GetPrincipal(), transaction.Lease())
	upload := w.blocks.NewUpload(transaction, token)
	fold, err := w.startFold(ctx, upload, request)
	for range request.Patches {
		response.Outcomes = append(response.Outcomes, &protocol.FoldResponse_Outcome{Refusal: protocol.EncodeError(err)})
	}
	if err != nil {
		return response
	}
	defer fold.Close()
	var firstFolded *protocol.FoldRequest_Patch
	var serialPatches []*protocol.MergeRequest
	for index, next := range request.Patches {
		if firstFolded != nil && (isIsolated(next) || isIsolated(firstFolded)) {
			continue
		}
		outcome := response.Outcomes[index]
		switch outcome.AppendShift, err = applyPatch(ctx, fold, request.Path, next); {
		case err == nil:
			outcome.IsFolded, firstFolded = true, cmp.Or(firstFolded, next)
			if next.Request.Serial != nil {
				serialPatches = append(serialPatches, next.Request)
			}
		case content.IsMismatch(err) && firstFolded != nil:
			// The cause may be a folded patch that never commits. This one leads the next batch, where it is tested
			// against committed content only.
		default:
			outcome.Refusal = protocol.EncodeError(err)
		}
	}
	if firstFolded != nil {
		if err = flushFold(ctx, fold, serialPatches, response); err == nil {
			err = upload.ConfirmRoutes(ctx)
		}
		response.UploadError = protocol.EncodeError(err)
	}
	return response
}

// isIsolated reports whether a patch is folded with no other.
func isIsolated(candidate *protocol.FoldRequest_Patch) bool {
	request := candidate.Request
	isResizing := request.Size != candidate.Base.GetSize() || request.MinimumSize != request.Size
	return candidate.IsIsolated || request.Serial != nil && isResizing
}

// flushFold sets the roots in response. serialPatches are all of the folded patches, or none.
func flushFold(
	ctx context.Context, fold *content.Fold, serialPatches []*protocol.MergeRequest, response *protocol.FoldResponse,
) (err error) {
	roots := make([]*protocol.Root, 1)
	if len(serialPatches) > 1 {
		roots, err = fold.FlushVersions(ctx, serialPatches)
	} else {
		roots[0], err = fold.Flush(ctx)
	}
	if err != nil {
		return err
	}
	response.Root = roots[len(roots)-1]
	for _, outcome := range response.Outcomes {
		if outcome.IsFolded && len(serialPatches) > 0 {
			outcome.Root, roots = roots[0], roots[1:]
		}
	}
	return nil
}

func (w *treeWorker) startFold(
	ctx context.Context, upload *blockio.Upload, request *protocol.FoldRequest,
) (*content.Fold, error) {
	if request.Current == nil {
		return nil, errcode.Conflict.Errorf("%q is no longer a file", request.Path)
	}
	fold, err := w.content.NewFold(upload, request.Current)
	if err != nil {
		return nil, err
	}
	patches := make([]*protocol.MergeRequest, len(request.Patches))
	for index, next := range request.Patches {
		patches[index] = next.Request
	}
	fold.Prefetch(ctx, patches)
	return fold, nil
}

func applyPatch(
	ctx context.Context, fold *content.Fold, path string, applied *protocol.FoldRequest_Patch,
) (appendShift int64, err error) {
	request, base := applied.Request, applied.Base
	if base == nil {
		return 0, errcode.Conflict.Errorf("base version %d of the patch for %q no longer exists", request.BaseVersion, path)
	}
	if err := base.VerifyChecksum(request.BaseVersion, request.BaseChecksum); err != nil {
		return 0, err
	}
	if appendShift, err = fold.Apply(ctx, base, request); err != nil {
		return 0, fmt.Errorf("merge into %q: %w", path, err)
	}
	return appendShift, nil
}

func (w *treeWorker) verifyTree(ctx context.Context, request *protocol.VerifyTreeRequest) error {
	oldRoot, oldError := tree.DecodeRoot(request.Base)
	newRoot, newError := tree.DecodeRoot(request.Root)
	if err := cmp.Or(oldError, newError); err != nil {
		return errcode.Corrupt.Errorf("%s", err.Error())
	}
	base := tree.Tree{Root: oldRoot, Loader: w.blocks}
	return tree.Tree{Root: newRoot, Loader: w.blocks}.VerifyNodes(ctx, w.options.Scheduler, base)
}
