package combiner

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/client/content"
	"github.com/timbrel-animation/cowstore/internal/client/session"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// All writers of a file wait for a slow fold, so a second follower repeats one that has taken hedgeFactor times the
// file's mean, and minHedgeDelay. The newest fold has the weight 1/meanWeightDivisor.
const (
	hedgeFactor       = 2
	minHedgeDelay     = 20 * time.Millisecond
	meanWeightDivisor = 8
)

var errNewIncarnation = errors.New("the follower has a new incarnation")

// foldHistory describes the consecutive folds of one file.
type foldHistory struct{ meanDuration time.Duration }

func (h *foldHistory) addDuration(duration time.Duration) {
	h.meanDuration = cmp.Or(h.meanDuration, duration)
	h.meanDuration += (duration - h.meanDuration) / meanWeightDivisor
}

// getHedgeDelay is sched.NoTimeout for the first fold.
func (h *foldHistory) getHedgeDelay() time.Duration {
	if h.meanDuration == 0 {
		return sched.NoTimeout
	}
	return max(hedgeFactor*h.meanDuration, minHedgeDelay)
}

// fold is a response, and the transaction that owns its blocks.
type fold struct {
	*protocol.FoldResponse
	transaction *session.Transaction
}

// runFold uploads the folded tree, and sets the batch's transaction.
func (b *batch) runFold(request *protocol.FoldRequest) (*protocol.FoldResponse, error) {
	startTime := b.options.Scheduler.Now()
	folded, err := delegateWork(b.ctx, b.delegator, delegatedWork[fold]{
		family: request.Current.GetFamily(), hedgeDelay: b.folds.getHedgeDelay(),
		runRemotely: func(ctx context.Context, address string) (fold, error) {
			folded, err := b.foldRemotely(ctx, address, request)
			if errors.Is(err, errNewIncarnation) {
				return b.foldRemotely(ctx, address, request)
			}
			return folded, err
		},
		runLocally: func() (fold, error) {
			return b.foldInNewTransaction(request, func(request *protocol.FoldRequest) (*protocol.FoldResponse, error) {
				return b.worker.foldPatches(b.ctx, request), nil
			})
		},
		discard: func(unused fold) { unused.transaction.Abandon() },
	})
	b.folds.addDuration(b.options.Scheduler.Now() - startTime)
	b.transaction = folded.transaction
	return folded.FoldResponse, err
}

func (l *leader) foldRemotely(ctx context.Context, address string, request *protocol.FoldRequest) (fold, error) {
	return l.foldInNewTransaction(request, func(request *protocol.FoldRequest) (*protocol.FoldResponse, error) {
		incarnation, _ := l.delegator.incarnations.Load(address)
		request.Incarnation, _ = incarnation.(uint64)
		response, err := protocol.FoldPatches.Call(ctx, l.options.Caller, address, request)
		if err == nil && response.Incarnation != request.Incarnation {
			l.delegator.incarnations.Store(address, response.Incarnation)
			return nil, errNewIncarnation
		}
		return response, cmp.Or(err, findWorkerFailure(response))
	})
}

// foldInNewTransaction passes run a copy of request with a transaction that no follower has seen. Whatever the answer
// to an earlier send, a duplicate of it may have used block IDs.
func (l *leader) foldInNewTransaction(
	request *protocol.FoldRequest, run func(*protocol.FoldRequest) (*protocol.FoldResponse, error),
) (fold, error) {
	transaction, err := l.session.Begin(l.ctx)
	if err != nil {
		return fold{}, err
	}
	response, err := run(&protocol.FoldRequest{
		Transaction: uint64(transaction.ID), FeatureLevel: request.FeatureLevel, Path: request.Path,
		Current: request.Current, Patches: request.Patches,
	})
	if err != nil {
		transaction.Abandon()
		return fold{}, err
	}
	return fold{response, transaction}, nil
}

// findWorkerFailure returns an error in response that another replica might not have had.
func findWorkerFailure(response *protocol.FoldResponse) error {
	for _, outcome := range response.GetOutcomes() {
		if err := outcome.Refusal.Decode(); err != nil && !content.IsMismatch(err) &&
			!errors.Is(err, errcode.InvalidArgument) {
			return err
		}
	}
	return response.GetUploadError().Decode()
}
