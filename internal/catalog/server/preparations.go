package server

import (
	"context"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// maxFollowerDelay bounds the wait for a follower after the leader's own preparation. A burst of 64 of the largest
// commits then ends within a client's default timeout even beside a follower that is always too slow.
const maxFollowerDelay = 150 * time.Millisecond

// waitForFollowerPreparations is the argument of state.Database.SetFollowerWait.
func (s *Server) waitForFollowerPreparations(ctx context.Context, reservedIndex uint64) {
	ctx, cancel := s.options.Scheduler.WithTimeout(ctx, maxFollowerDelay)
	defer cancel()
	var status protocol.ClusterStatus
	s.log.ReportStatus(&status)
	group := sched.NewGroup(s.options.Scheduler, 0)
	for _, replica := range status.Nodes {
		if replica.Up && replica.Name != s.name {
			group.Go(func() error {
				request := &protocol.Revision{Revision: reservedIndex}
				_, err := protocol.AwaitPreparation.Call(ctx, s.options.Caller, replica.Address, request)
				return err
			})
		}
	}
	_ = group.Wait() // A follower that has failed executes the commit at its link.
}

func (s *Server) awaitPreparation(ctx context.Context, request *protocol.Revision) (*protocol.Empty, error) {
	ctx, cancel := s.options.Scheduler.WithTimeout(ctx, maxFollowerDelay)
	defer cancel()
	// Slowness is no failure of the request, which would count against this node.
	_ = s.Database.WaitForPreparation(ctx, s.options.Scheduler, request.Revision)
	return &protocol.Empty{}, nil
}
