package combiner

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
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

// delegatedWork may run on two followers at once.
type delegatedWork[Result any] struct {
	family uint64
	// hedgeDelay is the time after which a second follower starts too, or sched.NoTimeout.
	hedgeDelay  time.Duration
	runRemotely func(ctx context.Context, address string) (Result, error)
	runLocally  func() (Result, error)
	// discard takes a successful result that has come second. It may be nil without a hedgeDelay.
	discard func(Result)
}

// delegateWork returns the first success of a follower. If there is none, it does the work locally.
func delegateWork[Result any](ctx context.Context, d *delegator, work delegatedWork[Result]) (Result, error) {
	if result := runOnFollowers(ctx, d, work); result != nil {
		return *result, nil
	}
	if ctx.Err() != nil {
		return *new(Result), ctx.Err()
	}
	start := d.options.Scheduler.Now()
	result, err := work.runLocally()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.localDuration = d.options.Scheduler.Now() - start
	return result, err
}

// runOnFollowers returns nil if each follower that it has tried has failed.
func runOnFollowers[Result any](ctx context.Context, d *delegator, work delegatedWork[Result]) *Result {
	scheduler := d.options.Scheduler
	addresses, timeout := d.selectFollowers(work.family)
	if len(addresses) == 0 {
		return nil
	}
	racing, endRace := context.WithCancel(ctx)
	defer endRace()
	var first atomic.Pointer[Result]
	ended := make(chan struct{}, 2)
	startOnFollower := func(address string) {
		scheduler.Go(func() {
			defer func() { ended <- struct{}{} }()
			remoteContext, cancel := scheduler.WithTimeout(racing, timeout)
			defer cancel()
			if result, err := work.runRemotely(remoteContext, address); err == nil && !first.CompareAndSwap(nil, &result) {
				work.discard(result)
			} else if err != nil && racing.Err() == nil {
				d.suspendFollower(address, err)
			}
		})
	}
	startOnFollower(addresses[0])
	if scheduler.Wait(context.Background(), ended, work.hedgeDelay) {
		return first.Load()
	}
	runningCount := min(len(addresses), 2)
	if runningCount > 1 {
		startOnFollower(addresses[1])
	}
	for ; runningCount > 0 && first.Load() == nil; runningCount-- {
		scheduler.Wait(context.Background(), ended, sched.NoTimeout)
	}
	return first.Load()
}

func (d *delegator) suspendFollower(address string, cause error) {
	d.options.Logger.Debug("a follower failed to work on a tree", "address", address, "error", cause)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.suspensionEnds[address] = d.options.Scheduler.Now() + suspensionDuration
}

// selectFollowers keeps a family on the same first follower, whose cache has its nodes.
func (d *delegator) selectFollowers(family uint64) (addresses []string, timeout time.Duration) {
	var status protocol.ClusterStatus
	d.options.ReportReplicas(&status)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, replica := range status.Nodes {
		end, wasSuspended := d.suspensionEnds[replica.Address]
		if replica.Up && replica.Name != d.options.Identity.Name && (!wasSuspended || d.options.Scheduler.Now() >= end) {
			addresses = append(addresses, replica.Address)
		}
	}
	index := (family + uint64(block.TransactionID(family).Lease())) % uint64(max(len(addresses), 1))
	return slices.Concat(addresses[index:], addresses[:index]),
		minimumFollowerTimeout + min(slownessFactor*d.localDuration, requestTimeout)
}
