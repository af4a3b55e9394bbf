package placement

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// The monitor runs checksPerTimeout times in each liveness timeout.
	checksPerTimeout = 6
	// A silent server has a third of the liveness timeout to answer its probe, and then probeRoundTripCount of the
	// leader's own round trips, which cover a handshake.
	probeTimeoutDivisor = 3
	probeRoundTripCount = 4
)

// runMonitor keeps the lists of servers current, and probes the servers, until ctx ends. It is independent of the
// controller, whose passes are long and rare in a large cluster.
func (s *Service) runMonitor(ctx context.Context) {
	// A context of its own keeps these waits from counting as the progress of the leader's task.
	ctx, cancel := context.WithCancel(rpc.WithPriority(ctx, flow.PriorityHigh))
	defer cancel()
	probes := sched.NewGroup(s.options.Scheduler, 0)
	for ctx.Err() == nil {
		period, tasks := protocol.DefaultHeartbeatInterval, []func(context.Context){}
		// The controller reports an error of the database.
		_ = s.readLocalMap(func(state.Reader) error {
			now := s.options.Scheduler.Now()
			s.updateLiveness(now)
			period = s.detector.getTimeout() / checksPerTimeout
			tasks = slices.Concat(s.planSilenceProbes(now), s.planPings(now), s.planStoreRemovals(now))
			return nil
		})
		for _, task := range tasks {
			probes.Go(func() error {
				task(ctx)
				return nil
			})
		}
		s.options.Scheduler.Wait(ctx, nil, period)
	}
	_ = probes.Wait() // No probe returns an error.
}

// updateLiveness wakes the controller if a list of servers has changed. It requires the mutex.
func (s *Service) updateLiveness(now time.Duration) {
	previous := s.detector.serverLists
	s.detector.recordActivity(s.clusterMap.servers, now)
	s.detector.updateDownServers(s.clusterMap.servers, now)
	if s.detector.faultyServers = s.listFaultyServers(now); !previous.equals(s.detector.serverLists) {
		s.changed.Notify()
	}
}

// planSilenceProbes returns a probe for each server that is up although its keepalives have stopped.
func (s *Service) planSilenceProbes(now time.Duration) (tasks []func(context.Context)) {
	timeout := s.detector.getTimeout()
	for _, server := range s.clusterMap.servers {
		if latest := server.contact; s.detector.isUp(server, now) && latest.measureSilence(now) > timeout &&
			!server.isProbed {
			server.isProbed = true
			address := server.row.Registration.Address
			tasks = append(tasks, func(ctx context.Context) {
				var keepalive *protocol.Keepalive
				isConclusive, _ := s.runProbe(ctx, timeout/probeTimeoutDivisor, func(ctx context.Context) (err error) {
					keepalive, err = protocol.GetKeepalive.Call(ctx, s.options.Caller, address, &protocol.Empty{})
					return err
				})
				s.recordProbe(server, latest, keepalive, isConclusive)
			})
		}
	}
	return tasks
}

// runProbe returns the result of call. A timeout is conclusive only if this leader has completed a round trip with its
// followers since, because it may be the result of the leader's own queues.
func (s *Service) runProbe(
	ctx context.Context, timeout time.Duration, call func(context.Context) error,
) (isConclusive bool, err error) {
	scheduler, finished := s.options.Scheduler, make(chan struct{})
	callContext, cancel := context.WithCancel(ctx)
	scheduler.Go(func() {
		defer close(finished)
		err = call(callContext)
	})
	var barrierError error
	isAnswered := scheduler.Wait(ctx, finished, timeout)
	if start := scheduler.Now(); !isAnswered {
		barrierError = s.options.Database.Read(ctx, func(state.Reader) error { return nil })
		isAnswered = barrierError == nil && scheduler.Wait(ctx, finished, probeRoundTripCount*(scheduler.Now()-start))
	}
	cancel()
	scheduler.Wait(context.WithoutCancel(ctx), finished, sched.NoTimeout)
	if err != nil && !isAnswered {
		err = errcode.NoResponse.Errorf("no response within timeout=%s", timeout)
	}
	return ctx.Err() == nil && barrierError == nil && !errors.Is(err, errcode.Overloaded), err
}

// recordProbe makes the server down unless it has answered in its session, or been heard since the contact probed.
func (s *Service) recordProbe(server *serverEntry, probed *contact, keepalive *protocol.Keepalive, isConclusive bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	server.isProbed = false
	now := s.options.Scheduler.Now()
	if keepalive != nil && s.recordKeepalive(server, keepalive, now) || !isConclusive || server.contact != probed ||
		probed.measureSilence(now) <= probed.timeout {
		return
	}
	probed.hasFailedProbe = true
	s.updateLiveness(now)
}
