package proxy

import (
	"context"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// minSampleInterval separates a proxy's requests for writable partitions.
const minSampleInterval = 200 * time.Millisecond

// sampleSharer merges the requests for writable partitions of all users, whose answers are alike. When stores fill or
// a rack fails, every client asks at once. Each still gets an answer that the leader computed after its request.
type sampleSharer struct {
	calls lookupTable

	mutex        sync.Mutex
	nextSendTime *time.Duration
}

// shareSample returns the result of send, or the successful one of another caller. send is that of mergeLookup.
func (s *sampleSharer) shareSample(
	ctx context.Context, scheduler sched.Scheduler, send func(beforeSend func()) (rpc.Message, error),
) (rpc.Message, error) {
	for {
		isSender := false
		response, err := s.calls.mergeLookup(ctx, scheduler, lookupKey{}, func(beforeSend func()) (rpc.Message, error) {
			isSender = true
			scheduler.Wait(ctx, nil, s.reserveSendTime(scheduler.Now()))
			return send(beforeSend)
		})
		// Another caller's error may be due to its identity.
		if err == nil || isSender || ctx.Err() != nil {
			return response, err
		}
	}
}

// reserveSendTime returns the delay until the next request may be sent.
func (s *sampleSharer) reserveSendTime(now time.Duration) (delay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.nextSendTime != nil {
		delay = min(max(*s.nextSendTime-now, 0), minSampleInterval)
	}
	s.nextSendTime = new(now + delay + minSampleInterval)
	return delay
}
