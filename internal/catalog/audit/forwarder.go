package audit

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

const (
	forwardInterval = time.Second
	// flushTimeout bounds the delay of a listing beside a silent replica.
	flushTimeout = 300 * time.Millisecond
)

// Forwarder sends the leader, at least once, the record of each call that this replica served without a leader.
type Forwarder struct {
	scheduler       sched.Scheduler
	catalog         *catalogclient.Client
	caller          rpc.Caller
	listOtherVoters func() []*protocol.CatalogReplica
	queue           recordQueue
	flushLock       *semaphore.Weighted
}

// NewForwarder makes s queue such records in the file at path. It precedes RegisterHandlers.
func (s *Service) NewForwarder(
	path string, catalog *catalogclient.Client, caller rpc.Caller, listOtherVoters func() []*protocol.CatalogReplica,
) *Forwarder {
	s.forwarder = &Forwarder{
		scheduler: s.scheduler, catalog: catalog, caller: caller, listOtherVoters: listOtherVoters,
		flushLock: semaphore.NewWeighted(1),
	}
	s.forwarder.queue.openFile(path)
	return s.forwarder
}

// Run forwards the queued records until ctx ends.
func (f *Forwarder) Run(ctx context.Context) {
	for sched.Sleep(ctx, f.scheduler, forwardInterval) == nil {
		_, _ = f.flushQueue(ctx, nil) // The next round repeats it.
	}
}

func (f *Forwarder) flushQueue(ctx context.Context, _ *protocol.Empty) (*protocol.Empty, error) {
	if err := f.flushLock.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer f.flushLock.Release(1)
	for _, record := range f.queue.listRecords() {
		if _, err := catalogclient.Call(ctx, f.catalog, protocol.ForwardAuditRecord, record); err != nil {
			return nil, err
		}
		f.queue.removeOldestRecord()
	}
	return &protocol.Empty{}, nil
}

// flushReplicas ignores failures: a record that arrives later gets a higher sequence, so no export misses it.
func (f *Forwarder) flushReplicas(ctx context.Context) {
	ctx, cancel := f.scheduler.WithTimeout(ctx, flushTimeout)
	defer cancel()
	flushes := []func(context.Context){func(ctx context.Context) { _, _ = f.flushQueue(ctx, nil) }}
	for _, voter := range f.listOtherVoters() {
		flushes = append(flushes, func(ctx context.Context) {
			_, _ = protocol.FlushAuditQueue.Call(ctx, f.caller, voter.Address, &protocol.Empty{})
		})
	}
	sched.RunAll(ctx, f.scheduler, flushes...)
}
