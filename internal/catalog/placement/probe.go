package placement

import (
	"context"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// probeHeartbeatCount is the time between two probes of a server, in heartbeat intervals.
const probeHeartbeatCount = 6

// probeState says whether the leader can connect to a server. A heartbeat shows only the opposite direction.
type probeState struct {
	isRunning bool
	nextTime  time.Duration
	// err is the result of the latest probe. Every probe since failingSince has failed.
	err          error
	failingSince time.Duration
}

// startProbes pings the servers that are up and due.
func (s *Service) startProbes(ctx context.Context, probes *sched.Group) {
	s.mutex.Lock()
	now, timeout := s.options.Scheduler.Now(), s.detector.getTimeout()
	var tasks []func() error
	for _, server := range s.clusterMap.servers {
		probe, address := &server.probe, server.row.Registration.Address
		if !probe.isRunning && now >= probe.nextTime && s.detector.isUp(server, now) {
			probe.isRunning = true
			tasks = append(tasks, func() error {
				s.runProbe(ctx, probe, address, timeout)
				return nil
			})
		}
	}
	s.mutex.Unlock()
	for _, task := range tasks {
		probes.Go(task)
	}
}

func (s *Service) runProbe(ctx context.Context, probe *probeState, address string, timeout time.Duration) {
	start := s.options.Scheduler.Now()
	ctx, cancel := s.options.Scheduler.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := protocol.Ping.Call(ctx, s.options.Caller, address, &protocol.Empty{})

	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil {
		probe.nextTime = start + probeHeartbeatCount*s.detector.interval
	} else if probe.err == nil {
		probe.failingSince = start
	}
	probe.isRunning, probe.err = false, err
}

// isUnreachable reports whether probes have kept failing while server sent heartbeats.
func (d *failureDetector) isUnreachable(server *serverEntry) bool {
	return server.probe.err != nil && server.contact != nil &&
		server.contact.time-server.probe.failingSince > 3*d.getTimeout()
}
