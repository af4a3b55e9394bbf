package combiner

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/client/content"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// Tree nodes and moved appends would fill the leader's link, so it sends that work to followers. If one fails or is
// slow, the leader does the work itself: a follower's fault never becomes a refusal.

const (
	// A follower gets minimumFollowerTimeout, plus slownessFactor times what the leader last took for its own work.
	minimumFollowerTimeout = 300 * time.Millisecond
	slownessFactor         = 2
	// suspensionDuration is how long a follower gets no work after a failure.
	suspensionDuration = 10 * time.Second
)

var errNewIncarnation = errors.New("the follower has a new incarnation")

// delegator chooses who works on a tree.
type delegator struct {
	options *Options
	// incarnations maps an address to its last FoldResponse.Incarnation.
	incarnations sync.Map

	mutex sync.Mutex // guards the fields below
	// suspensionEnds is keyed by address.
	suspensionEnds map[string]time.Duration
	localDuration  time.Duration
}

// delegateWork calls runRemotely with a follower's address, and runLocally if there is none or that fails.
func (d *delegator) delegateWork(
	ctx context.Context, family uint64, runRemotely func(context.Context, string) error, runLocally func() error,
) error {
	scheduler := d.options.Scheduler
	if address, timeout := d.selectFollower(family); address != "" {
		remoteContext, cancel := scheduler.WithTimeout(ctx, timeout)
		err := runRemotely(remoteContext, address)
		cancel()
		if err == nil || ctx.Err() != nil {
			return ctx.Err()
		}
		d.options.Logger.Debug("a follower failed to work on a tree", "address", address, "error", err)
		d.mutex.Lock()
		d.suspensionEnds[address] = scheduler.Now() + suspensionDuration
		d.mutex.Unlock()
	}
	start := scheduler.Now()
	err := runLocally()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.localDuration = scheduler.Now() - start
	return err
}

// selectFollower keeps a family on one follower, whose cache has its nodes. The address is empty if there is none.
func (d *delegator) selectFollower(family uint64) (address string, timeout time.Duration) {
	var status protocol.ClusterStatus
	d.options.ReportReplicas(&status)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	followers := slices.DeleteFunc(status.Nodes, func(replica *protocol.NodeStatus) bool {
		end, wasSuspended := d.suspensionEnds[replica.Address]
		return !replica.Up || replica.Name == d.options.Identity.Name || wasSuspended && d.options.Scheduler.Now() < end
	})
	if len(followers) == 0 {
		return "", 0
	}
	index := (family + uint64(block.TransactionID(family).Lease())) % uint64(len(followers))
	return followers[index].Address, minimumFollowerTimeout + min(slownessFactor*d.localDuration, requestTimeout)
}

// runFold begins the batch's transaction, and uploads the folded tree in it.
func (b *batch) runFold(request *protocol.FoldRequest) (response *protocol.FoldResponse, err error) {
	if b.transaction, err = b.session.Begin(b.ctx); err != nil {
		return nil, err
	}
	err = b.delegator.delegateWork(b.ctx, request.Current.GetFamily(),
		func(ctx context.Context, address string) (err error) {
			if response, err = b.foldRemotely(ctx, address, request); errors.Is(err, errNewIncarnation) {
				response, err = b.foldRemotely(ctx, address, request)
			}
			return err
		}, func() (err error) {
			if err = b.assignTransaction(request); err == nil {
				response = b.worker.foldPatches(b.ctx, request)
			}
			return err
		})
	return response, err
}

func (b *batch) foldRemotely(
	ctx context.Context, address string, request *protocol.FoldRequest,
) (*protocol.FoldResponse, error) {
	if err := b.assignTransaction(request); err != nil {
		return nil, err
	}
	incarnation, _ := b.delegator.incarnations.Load(address)
	request.Incarnation, _ = incarnation.(uint64)
	response, err := protocol.FoldPatches.Call(ctx, b.options.Caller, address, request)
	if err == nil && response.Incarnation != request.Incarnation {
		b.delegator.incarnations.Store(address, response.Incarnation)
		return nil, errNewIncarnation
	}
	return response, cmp.Or(err, findWorkerFailure(response))
}

// assignTransaction gives request a transaction that no follower has seen. Whatever the answer to an earlier send, a
// duplicate of it may have used block IDs.
func (b *batch) assignTransaction(request *protocol.FoldRequest) error {
	if request.Transaction != 0 {
		next, err := b.session.Begin(b.ctx)
		if err != nil {
			return err
		}
		b.transaction.Abandon()
		b.transaction = next
	}
	request.Transaction = uint64(b.transaction.ID)
	return nil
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
