package proxy

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// sequenceTimeout outlasts the upload between two commits of a sequential writer, or between a turn and its commit.
	sequenceTimeout = 200 * time.Millisecond
	writerSlotCount = 4096
)

// writerTable finds the clients whose commit follows an answer of the leader: a sequential writer, or the holder of a
// turn or a lock. A delay of such a commit would lower a rate, so it is not batched.
type writerTable struct {
	scheduler sched.Scheduler
	// sequenceEnds has times of the scheduler, by connection ID. Clients that share a slot only forgo some batching.
	sequenceEnds [writerSlotCount]atomic.Int64
}

func (w *writerTable) getSlot(ctx context.Context) *atomic.Int64 {
	return &w.sequenceEnds[rpc.GetConnectionID(ctx)%writerSlotCount]
}

// recordAnswer follows each call to a replica, whose ctx is that of the client's request.
func (w *writerTable) recordAnswer(ctx context.Context, method *rpc.Descriptor) {
	switch method {
	case protocol.Commit.Descriptor, protocol.Merge.Descriptor, protocol.WaitForTurn.Descriptor,
		protocol.SetLocks.Descriptor:
		w.getSlot(ctx).Store(int64(w.scheduler.Now() + sequenceTimeout))
	}
}

// mayBatch reports whether the request of ctx may wait to share a packet.
func (w *writerTable) mayBatch(ctx context.Context, method *rpc.Descriptor) bool {
	switch method {
	case protocol.Commit.Descriptor, protocol.Merge.Descriptor:
		sequenceEnd := time.Duration(w.getSlot(ctx).Load())
		return sequenceEnd == 0 || w.scheduler.Now() >= sequenceEnd
	default:
		return method == protocol.RenewLease.Descriptor
	}
}
