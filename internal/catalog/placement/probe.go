package placement

import (
	"context"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// pingIntervalCount is the longest time between two pings of a server, in paced intervals.
const pingIntervalCount = 6

// probeState says whether the leader can connect to a server. A heartbeat shows only the opposite direction.
type probeState struct {
	isRunning bool
	nextTime  time.Duration
	// answeredSendTime is when the latest ping that the server has answered was sent, or nil.
	answeredSendTime *time.Duration
	// err is the result of the latest probe. Every probe since failingSince has failed.
	err          error
	failingSince time.Duration
}

// planPings returns a ping for each server that is up and due. It requires the mutex.
func (s *Service) planPings(now time.Duration) (tasks []func(context.Context)) {
	timeout, period := s.detector.getTimeout(), pingIntervalCount*s.getPacedInterval()
	for _, server := range s.clusterMap.servers {
		probe, address := &server.probe, server.row.Registration.Address
		if !probe.isRunning && now >= probe.nextTime && s.detector.isUp(server, now) {
			probe.isRunning = true
			tasks = append(tasks, func(ctx context.Context) { s.pingServer(ctx, probe, address, timeout, period) })
		}
	}
	return tasks
}

func (s *Service) pingServer(ctx context.Context, probe *probeState, address string, timeout, period time.Duration) {
	start := s.options.Scheduler.Now()
	isConclusive, err := s.runProbe(ctx, timeout, func(ctx context.Context) error {
		_, err := protocol.Ping.Call(ctx, s.options.Caller, address, &protocol.Empty{})
		return err
	})

	s.mutex.Lock()
	defer s.mutex.Unlock()
	probe.isRunning = false
	if err == nil {
		probe.answeredSendTime = &start
	}
	switch {
	case err == nil || !isConclusive:
		probe.err, probe.nextTime = nil, start+sched.Backoff{Initial: period, Limit: period}.DrawDelay(s.options.Scheduler, 0)
	case probe.err == nil:
		probe.err, probe.failingSince = err, start
	default:
		probe.err = err
	}
}

// confirmRunning reports whether the server has answered a ping that was sent at or after since, and otherwise makes
// one due. A heartbeat or a keepalive proves less, because it may have been in flight when its server stopped.
func (e *serverEntry) confirmRunning(since time.Duration) bool {
	if sendTime := e.probe.answeredSendTime; sendTime != nil && *sendTime >= since {
		return true
	}
	e.probe.nextTime = min(e.probe.nextTime, since)
	return false
}

// isUnreachable reports whether probes have kept failing while server sent heartbeats.
func (d *failureDetector) isUnreachable(server *serverEntry) bool {
	return server.probe.err != nil && server.contact != nil &&
		server.contact.time-server.probe.failingSince > 3*d.getTimeout()
}
