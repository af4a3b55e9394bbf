package catalogclient

import (
	"context"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// leaderSearch lets one request at a time probe for a leader while no replica knows one. The others wait for its
// answer, so a client's traffic during an outage does not grow with its waiting calls.
type leaderSearch struct {
	mutex sync.Mutex
	// probeCount sets the backoff. failureCount would also count the requests that were in flight together.
	failureCount, probeCount int
	// found is open from when each replica may have failed until one answers, and otherwise nil.
	found         chan struct{}
	nextProbeTime time.Duration
	lastError     error
}

// runTry calls try when it is its turn. If ctx or deadline comes first, it returns the error of the last probe.
func (s *leaderSearch) runTry(ctx context.Context, client *Client, deadline time.Duration, try func() error) error {
	for {
		found, delay, lastError := s.takeTurn(client)
		if found == nil {
			err := try()
			s.recordResult(client, err)
			return err
		}
		client.scheduler.Wait(ctx, found, max(0, min(delay, deadline-client.scheduler.Now())))
		if ctx.Err() != nil || client.scheduler.Now() >= deadline {
			return lastError
		}
	}
}

// takeTurn returns a nil channel if the caller may send its request.
func (s *leaderSearch) takeTurn(client *Client) (found <-chan struct{}, delay time.Duration, lastError error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.found == nil {
		return nil, 0, nil
	}
	now := client.scheduler.Now()
	if now < s.nextProbeTime {
		return s.found, s.nextProbeTime - now, s.lastError
	}
	s.probeCount++
	s.nextProbeTime = now + client.drawRetryDelay(s.probeCount, errcode.Convert(s.lastError))
	return nil, 0, nil
}

func (s *leaderSearch) recordResult(client *Client, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch code := errcode.Classify(err); {
	case code == errcode.NotLeader || code == errcode.NoQuorum || code == errcode.Unreachable:
		s.failureCount, s.lastError = s.failureCount+1, err
		if s.found == nil && s.failureCount > len(client.ListAddresses()) {
			s.found, s.nextProbeTime = make(chan struct{}), client.scheduler.Now()
		}
	case isAnswer(err) || code == errcode.Overloaded:
		if s.found != nil {
			close(s.found)
		}
		s.failureCount, s.probeCount, s.found = 0, 0, nil
	}
}
