package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const savedListTimeout, savedListPollInterval = 10 * time.Second, 20 * time.Millisecond

// waitUntilSaved is access.Service.WaitUntilSaved. A restore reads the lists of more than half of the witnesses, so
// half of them suffice.
func (s *Server) waitUntilSaved(ctx context.Context, list *protocol.RevocationList) (unsavedNames []string) {
	if s.options.ListWitnesses == nil {
		return nil
	}
	witnesses := s.options.ListWitnesses()
	for _, witness := range witnesses {
		unsavedNames = append(unsavedNames, witness.Name)
	}
	isSufficient := func() bool { return 2*len(unsavedNames) <= len(witnesses) }
	timeout := savedListTimeout
	if deadline, ok := ctx.Deadline(); ok {
		// Without the response, the caller would not know that the change is in effect.
		timeout = min(timeout, deadline.Sub(s.scheduler.WallTime())/2)
	}
	ctx, cancel := s.scheduler.WithTimeout(ctx, timeout)
	defer cancel()
	var mutex sync.Mutex
	polls := sched.NewGroup(s.scheduler, 0)
	for _, witness := range witnesses {
		polls.Go(func() error {
			if err := s.pollSavedList(ctx, witness, list); err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			unsavedNames = slices.DeleteFunc(unsavedNames, func(name string) bool { return name == witness.Name })
			if isSufficient() {
				cancel()
			}
			return nil
		})
	}
	if _ = polls.Wait(); isSufficient() { // unsavedNames has the result.
		return nil
	}
	return unsavedNames
}

func (s *Server) pollSavedList(ctx context.Context, witness *consensuspb.Witness, list *protocol.RevocationList) error {
	return sched.Poll(ctx, s.scheduler, savedListPollInterval, func() (bool, error) {
		saved, err := protocol.GetSavedRevocations.Call(ctx, s.options.Caller, witness.Address, &protocol.Empty{})
		return err == nil && proto.Equal(access.MergeRevocations(saved, list), access.MergeRevocations(saved, nil)), nil
	})
}
