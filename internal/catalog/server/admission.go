package server

import (
	"context"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// journal/catalog-admission.md has the measurements behind these values. The unit of cost is one small operation.
const (
	targetQueueDelay = 50 * time.Millisecond
	// maxQueueDelay outlasts an election, so that the requests that accumulate during one are not shed.
	maxQueueDelay = time.Second

	readCapacity   = 4096
	commitCapacity = 1024
	// maxWaitingCost is above one second of a replica's throughput, so it bounds memory only in a burst.
	maxWaitingCost = 1 << 17

	// maxSmallCommitCost separates the two queues of commits.
	maxSmallCommitCost = 16
	// largeCommitCapacity bounds the operations that precede a small commit in the log. A commit that has more is staged.
	largeCommitCapacity = 1000
	maxWaitingLargeCost = 1 << 21
)

// admission has a queue for each kind of request whose rate follows the clients' load. Renewals, resolutions,
// heartbeats and consensus pass no queue, because losing them creates more work.
type admission struct {
	reads, commits *flow.Queue
	// merges hold their cost while block servers answer, so they must not share a queue with commits.
	merges *flow.Queue
	// largeCommits is FIFO for each user and sheds nothing for its delay, because each may follow a long upload.
	largeCommits *flow.Queue
	// holdsTurn reports whether the transaction of ctx's peer holds a turn.
	holdsTurn func(ctx context.Context, transaction uint64) bool
}

func newAdmission(scheduler sched.Scheduler, holdsTurn func(context.Context, uint64) bool) *admission {
	newQueue := func(capacity int64) *flow.Queue {
		return flow.New(scheduler, flow.Options{
			Name: "the catalog", Capacity: capacity, MaxWaitingCost: maxWaitingCost,
			TargetDelay: targetQueueDelay, MaxDelay: maxQueueDelay,
		})
	}
	return &admission{
		reads: newQueue(readCapacity), commits: newQueue(commitCapacity), merges: newQueue(commitCapacity),
		largeCommits: flow.New(scheduler, flow.Options{
			Name: "the catalog's queue of large commits", Capacity: largeCommitCapacity, MaxWaitingCost: maxWaitingLargeCost,
		}),
		holdsTurn: holdsTurn,
	}
}

// GetQueueStatistics describes each admission queue by its name.
func (s *Server) GetQueueStatistics() map[string]flow.Statistics {
	a := s.admission
	return map[string]flow.Statistics{
		"read": a.reads.GetStatistics(), "commit": a.commits.GetStatistics(), "merge": a.merges.GetStatistics(),
		"large_commit": a.largeCommits.GetStatistics(),
	}
}

// wrapHandler is an argument of rpc.Mux.Wrap. It admits a request before decoding it, and lets followers serve reads.
func (a *admission) wrapHandler(method *rpc.Descriptor, next rpc.Handler) rpc.Handler {
	isRead := protocol.IsServedByFollowers(method)
	if !isRead && method != protocol.Commit.Descriptor && method != protocol.Merge.Descriptor {
		return next
	}
	return func(ctx context.Context, body, payload []byte) (rpc.Message, error) {
		request := flow.Request{User: rpc.GetPeer(ctx).GetPrincipal(), Priority: rpc.GetPriority(ctx)}
		var ticket *flow.Ticket
		var err error
		switch {
		case isRead:
			ctx, request.Cost = state.AllowFollowerRead(ctx), estimateReadCost(method, body)
			ticket, err = a.reads.Acquire(ctx, request)
		case method == protocol.Merge.Descriptor:
			request.Cost = min(estimateSizeCost(body), maxSmallCommitCost)
			ticket, err = a.merges.Acquire(ctx, request)
		default:
			queue := a.commits
			if a.classifyCommit(ctx, &request, body); request.Cost > maxSmallCommitCost {
				// The wait, and the commit's own latency, must not hold a credit that small commits could use.
				flow.GetTicket(ctx).Suspend()
				queue = a.largeCommits
			}
			ticket, err = queue.Acquire(ctx, request)
		}
		if err != nil {
			return rpc.Message{}, err
		}
		defer ticket.Release()
		return next(flow.WithTicket(ctx, ticket), body, payload)
	}
}

// classifyCommit sets the cost and the priority of request.
func (a *admission) classifyCommit(ctx context.Context, request *flow.Request, body []byte) {
	cost, loggedCost, transaction := summarizeCommit(body)
	if request.Cost = cost; cost > maxSmallCommitCost {
		request.Priority = flow.PriorityNormal
	}
	if a.holdsTurn(ctx, transaction) {
		request.Cost, request.Priority = loggedCost, flow.PriorityHigh
	}
}
