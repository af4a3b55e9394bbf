package catalogclient

import (
	"context"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// leaderBackoff grows slowly, so that the end of an election is noticed quickly and a long outage causes little
// traffic.
var leaderBackoff = sched.Backoff{Initial: 5 * time.Millisecond, Limit: 700 * time.Millisecond, Factor: 1.07}

// backoffPerClient bounds the probes of all clients without a proxy together.
const backoffPerClient = 30 * time.Microsecond

// isSearchFailure reports whether err means that a try has not reached a leader.
func isSearchFailure(err error) bool {
	code := errcode.Classify(err)
	return code == errcode.NotLeader || code == errcode.NoQuorum || code == errcode.Unreachable
}

// drawSearchDelay returns the delay after the last of tryCount tries. In the first round over the replicas, a hint is
// followed at once, and any other try only waits for its share of all clients' probes.
func (c *Client) drawSearchDelay(tryCount int, lastError error) time.Duration {
	backoff := leaderBackoff
	retryCount := tryCount - len(c.ListAddresses())
	if retryCount < 0 {
		if errcode.Convert(lastError).LeaderAddress != "" {
			return 0
		}
		backoff.Initial = 0
	}
	otherCount := max(c.clientCount.Load(), 1) - 1
	backoff.Initial = max(backoff.Initial, time.Duration(otherCount)*backoffPerClient)
	return backoff.DrawDelay(c.scheduler, max(retryCount, 0))
}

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
	s.nextProbeTime = now + client.drawSearchDelay(s.probeCount, s.lastError)
	return nil, 0, nil
}

func (s *leaderSearch) recordResult(client *Client, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case isSearchFailure(err):
		s.failureCount, s.lastError = s.failureCount+1, err
		if s.found == nil && s.failureCount > len(client.ListAddresses()) {
			s.found, s.nextProbeTime = make(chan struct{}), client.scheduler.Now()
		}
	case !isReplicaFailure(err):
		if s.found != nil {
			close(s.found)
		}
		s.failureCount, s.probeCount, s.found = 0, 0, nil
	}
}
