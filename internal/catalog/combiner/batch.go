package combiner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/client/session"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// batch is one attempt to decide some patches of a file with one log entry.
type batch struct {
	*leader
	path  string
	folds *foldHistory
	// current is the version that the patches are folded onto, or nil if the path does not exist.
	current *session.Pin
	// folded and refused are the patches of the log entry.
	folded, refused []*patch
	// isContended means that a patch raced with another commit. Writers on the new version then skip their strict attempt.
	isContended bool
	// transaction owns the blocks of root.
	transaction *session.Transaction
	root        *protocol.Root
}

// processBatch answers the patches that it can decide, and returns the others.
func (l *leader) processBatch(path string, patches []*patch, folds *foldHistory) []*patch {
	b := &batch{leader: l, path: path, folds: folds}
	defer b.releaseResources()
	err := b.prepareEntry(patches)
	defer l.proposals.addProposal()()
	if err := cmp.Or(err, b.reauthorizeFolded()); err != nil {
		// Nothing was proposed, so the clients may resend, to whichever replica leads by then.
		failPatches(patches, errcode.Unavailable.Errorf("combine patches for %q: %s", path, err.Error()))
	} else if len(b.folded)+len(b.refused) > 0 {
		b.proposeEntry()
	}
	return slices.DeleteFunc(patches, (*patch).isAnswered)
}

// prepareEntry sorts patches into folded and refused, and uploads the new tree nodes.
func (b *batch) prepareEntry(patches []*patch) (err error) {
	b.current, err = b.session.OpenVersion(b.ctx, func() (*protocol.LookupResponse, error) {
		return b.options.Catalog.Lookup(b.newLookupContext(patches), &protocol.LookupRequest{Path: b.path})
	})
	if err != nil && !isPathFailure(err) {
		return err
	}
	undecided, inputs, err := b.readCatalog(patches)
	if err != nil {
		return err
	}
	if err := b.foldPatches(undecided, inputs); err != nil {
		return err
	}
	// A refusal that the end of the term caused must not be logged.
	return b.ctx.Err()
}

// newLookupContext omits the read barrier if this replica has the lease and the base of each patch. It has then applied
// every acknowledged commit or no longer leads, and every other decision of the batch is logged in this term.
func (b *batch) newLookupContext(patches []*patch) context.Context {
	isCurrent := false
	_ = b.options.Database.ReadLocal(func(reader state.Reader) error {
		isCurrent = !slices.ContainsFunc(patches, func(next *patch) bool {
			return namespace.GetOutcome(reader, next.sender.GetPrincipal(), next.request.Attempt).Err != nil ||
				namespace.GetVersionRoot(reader, next.request.BaseVersion) == nil
		})
		return nil
	})
	if isCurrent {
		return state.SkipReadBarrier(b.ctx)
	}
	return b.ctx
}

// readCatalog answers the patches that already have an outcome, or whose sender does not own their transaction. It
// refuses those that lack a grant, and returns the others that are not refused yet, with their input to the fold.
func (b *batch) readCatalog(
	patches []*patch,
) (undecided []*patch, inputs []*protocol.FoldRequest_Patch, err error) {
	err = b.options.Database.ReadLocal(func(reader state.Reader) error {
		for _, next := range patches {
			next.setOutcome(namespace.GetOutcome(reader, next.sender.GetPrincipal(), next.request.Attempt))
			if next.isAnswered() {
				continue
			}
			switch err := authorizePatch(reader, next); {
			case err != nil:
				b.refusePatches(err, next)
			case next.refusal != nil:
				b.refused = append(b.refused, next)
			default:
				undecided = append(undecided, next)
				inputs = append(inputs, &protocol.FoldRequest_Patch{
					Request: next.request, IsIsolated: next.isIsolated,
					Base: namespace.GetVersionRoot(reader, next.request.BaseVersion),
				})
			}
		}
		return nil
	})
	return undecided, inputs, err
}

func (b *batch) foldPatches(patches []*patch, inputs []*protocol.FoldRequest_Patch) error {
	if len(patches) == 0 {
		return nil
	}
	request := &protocol.FoldRequest{
		Path: b.path, Patches: inputs, FeatureLevel: b.options.Database.GetLocalLevel().Encode(),
	}
	if b.current != nil {
		request.Current = b.current.File.Root
		b.isContended = len(patches) > 1 || patches[0].request.BaseVersion != b.current.File.Version
	}
	response, err := b.runFold(request)
	if err != nil {
		return err
	}
	for index, outcome := range response.Outcomes {
		patches[index].appendShift, patches[index].root = outcome.AppendShift, outcome.Root
		if outcome.IsFolded {
			b.folded = append(b.folded, patches[index])
		} else if outcome.Refusal != nil {
			b.refusePatches(outcome.Refusal.Decode(), patches[index])
		}
	}
	b.root = response.Root
	if err = response.UploadError.Decode(); err == nil || isCombinerFailure(err) {
		return err
	}
	b.failFolded(fmt.Errorf("upload tree nodes of %q: %w", b.path, err))
	b.folded = nil
	return nil
}

// refusePatches adds the refusal of patches to the log entry.
func (b *batch) refusePatches(cause error, patches ...*patch) {
	refusal := &protocol.CommitResult{Refusal: protocol.EncodeError(cause)}
	if errors.Is(cause, errcode.Conflict) && b.current != nil {
		// The refusal is stored once per patch, so it omits the bulk of the entry.
		refusal.Current = proto.CloneOf(b.current.File)
		refusal.Current.ExtendedAttributes, refusal.Current.WriteAccess = nil, nil
	}
	for _, refused := range patches {
		refused.refusal = refusal
	}
	b.refused = append(b.refused, patches...)
}

// failFolded refuses the folded patches, unless cause may be due to just one of them: it exceeds a quota, or has an
// unreadable block that a moved append continues. Only a commit of its own then shows which one.
func (b *batch) failFolded(cause error) {
	code := errcode.Classify(cause)
	mayConcernOnePatch := code == errcode.QuotaExceeded || code == errcode.Corrupt
	if len(b.folded) == 1 || !mayConcernOnePatch {
		b.refusePatches(cause, b.folded...)
		return
	}
	for _, folded := range b.folded {
		folded.isIsolated = true
	}
}

// proposeEntry logs the refusals and commits the folded patches. If that commit is refused, they stay undecided.
func (b *batch) proposeEntry() {
	patches := slices.Concat(b.refused, b.folded)
	encoded := make([]namespace.Patch, len(patches))
	for index, next := range patches {
		encoded[index] = namespace.Patch{
			Attempt:     next.request.Attempt,
			User:        next.sender.GetPrincipal(),
			Refusal:     next.refusal,
			AppendShift: next.appendShift,
			IsSerial:    next.isSerial(),
		}
	}
	result, outcomes, err := b.commitPatches(encoded)
	if err != nil {
		// The error's class says whether the entry may be in the log.
		failPatches(patches, err)
		return
	}
	if cause := result.GetRefusal().Decode(); cause != nil && !isCombinerFailure(cause) {
		// Folding again would fail the same way, so the next batch logs the refusals.
		b.failFolded(cause)
	}
	b.batchCount.Add(1)
	for index, next := range patches {
		if outcomes[index].Result != nil {
			b.patchCount.Add(1)
		}
		next.setOutcome(outcomes[index])
	}
}

func (b *batch) commitPatches(
	patches []namespace.Patch,
) (result *protocol.CommitResult, outcomes []namespace.Outcome, err error) {
	if len(b.folded) == 0 {
		return b.options.Catalog.CommitPatches(b.ctx, nil, patches)
	}
	result, err = b.transaction.SubmitAttempt(
		func(commit *protocol.CommitRequest) (result *protocol.CommitResult, err error) {
			commit.Operations = b.listWrites()
			result, outcomes, err = b.options.Catalog.CommitPatches(b.ctx, commit, patches)
			return result, err
		})
	return result, outcomes, err
}

// listWrites returns one operation for all folded patches, or one for each if they are serial.
func (b *batch) listWrites() (operations []*protocol.Operation) {
	// The catalog replaces the version of each later write with the result of the previous one.
	version, base := b.current.File.Version, b.current.File.Root
	appendWrite := func(root *protocol.Root, patches ...*patch) {
		write := &protocol.WriteFile{
			Root: root, BaseVersion: version, BaseChecksum: base.ComputeChecksum(), IsContended: b.isContended,
		}
		if b.options.Database.GetLocalLevel() >= feature.Level3 {
			write.UploadedBytes = new(uint64)
			for _, folded := range patches {
				*write.UploadedBytes += min(folded.request.UploadedBytes, root.Size)
			}
		}
		operations, base = append(operations, &protocol.Operation{
			Path: b.path, Precondition: &protocol.Precondition{Version: version},
			Kind: &protocol.Operation_Write{Write: write},
		}), root
	}
	if !b.folded[0].isSerial() {
		appendWrite(b.root, b.folded...)
		return operations
	}
	for _, folded := range b.folded {
		appendWrite(folded.root, folded)
	}
	return operations
}

func (b *batch) releaseResources() {
	b.current.Release()
	if b.transaction != nil {
		b.transaction.Abandon()
	}
}

// isCombinerFailure reports whether err concerns the combiner's own attempt and not the patches: a strict commit won
// the race, a folded patch was decided meanwhile, or the combiner's lease expired.
func isCombinerFailure(err error) bool {
	code := errcode.Classify(err)
	return code == errcode.Conflict || code == errcode.Aborted || code == errcode.LeaseExpired
}

// isPathFailure reports whether a lookup has failed because of its path, so that repeating it would not help.
func isPathFailure(err error) bool {
	code := errcode.Classify(err)
	return code == errcode.NotFound || code == errcode.Stale || code == errcode.LimitExceeded
}

func failPatches(patches []*patch, err error) {
	for _, failed := range patches {
		if !failed.isAnswered() {
			failed.setOutcome(namespace.Outcome{Err: err})
		}
	}
}
