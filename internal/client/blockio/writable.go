package blockio

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// writableSnapshot is the catalog's latest sample of writable partitions.
type writableSnapshot struct {
	routes []*protocol.Route
	// err is why the latest answer had no routes.
	err error
	// canCreatePartition means that the catalog would replace routes that have a full member.
	canCreatePartition bool
	// Until fullUntil, an err of errcode.NoSpace fails a put without another request.
	fullUntil time.Duration
	// refreshCount is the number of successful GetWritablePartitions calls so far.
	refreshCount int
}

// writableSet holds the snapshot, and coalesces requests for a new one.
type writableSet struct {
	lifetime  context.Context
	scheduler sched.Scheduler
	catalog   *catalogclient.Client

	mutex    sync.Mutex
	snapshot writableSnapshot
	// refreshed is non-nil while a request is in flight, and is closed when it ends.
	refreshed chan struct{}
	// refreshStartTime is when the latest request began.
	refreshStartTime time.Duration
	// isStandby and updateTime describe the snapshot's routes.
	isStandby  bool
	updateTime time.Duration
}

// A put waits for up to refreshWaitTimeout instead of using standby routes that are older than standbyLifetime.
const standbyLifetime, refreshWaitTimeout = 3 * time.Second, time.Second

// A client trusts the answer that the cluster is full for up to fullDelayPerClient times the number of clients. All of
// them together then ask at a constant rate, and resume their uploads gradually.
const fullDelayPerClient, maxFullDelay = time.Millisecond, 10 * time.Second

// isKnownFull reports whether a put should fail with s.err without asking the catalog.
func (s writableSnapshot) isKnownFull(now time.Duration) bool {
	return errors.Is(s.err, errcode.NoSpace) && now < s.fullUntil
}

// refreshStandbyRoutes keeps a client from writing to one rack after the outage of the other has ended.
func (w *writableSet) refreshStandbyRoutes(ctx context.Context) {
	w.mutex.Lock()
	isExpired := w.isStandby && w.scheduler.Now()-w.updateTime >= standbyLifetime
	w.mutex.Unlock()
	if isExpired {
		w.waitForRefresh(ctx)
	}
}

// waitForRefresh returns once the catalog has answered, or its request has taken refreshWaitTimeout.
func (w *writableSet) waitForRefresh(ctx context.Context) {
	refreshed := w.startRefresh()
	w.mutex.Lock()
	deadline := w.refreshStartTime + refreshWaitTimeout
	w.mutex.Unlock()
	w.scheduler.Wait(ctx, refreshed, max(0, deadline-w.scheduler.Now()))
}

func (w *writableSet) getSnapshot() writableSnapshot {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.snapshot
}

// update keeps the previous routes if the catalog offers none for a reason other than space, as a new leader does
// before its first heartbeats. That is safe, because the stores check the generation.
func (w *writableSet) update(partitions *protocol.WritablePartitions) {
	if partitions == nil {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.snapshot.err = partitions.Error.Decode()
	w.snapshot.canCreatePartition, w.snapshot.fullUntil = partitions.CanCreatePartition, w.scheduler.Now()
	if errors.Is(w.snapshot.err, errcode.NoSpace) {
		delay := min(time.Duration(w.catalog.GetClientCount())*fullDelayPerClient, maxFullDelay)
		w.snapshot.fullUntil += sched.Backoff{Initial: delay, Limit: delay}.DrawDelay(w.scheduler, 0)
	}
	if len(partitions.Routes) > 0 || errors.Is(w.snapshot.err, errcode.NoSpace) {
		w.snapshot.routes, w.isStandby, w.updateTime = partitions.Routes, partitions.IsStandby, w.scheduler.Now()
	}
}

// startRefresh returns a channel that is closed once the catalog has answered or the request has failed.
func (w *writableSet) startRefresh() <-chan struct{} {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.refreshed == nil {
		w.refreshed, w.refreshStartTime = make(chan struct{}), w.scheduler.Now()
		w.scheduler.Go(w.fetchPartitions)
	}
	return w.refreshed
}

func (w *writableSet) fetchPartitions() {
	partitions, err := catalogclient.Call(w.lifetime, w.catalog, protocol.GetWritablePartitions, &protocol.Empty{})
	w.update(partitions)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err == nil {
		w.snapshot.refreshCount++
	} else {
		w.snapshot.err = err
	}
	close(w.refreshed)
	w.refreshed = nil
}
