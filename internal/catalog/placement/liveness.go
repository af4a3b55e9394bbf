package placement

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/placement/policy"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// maxListedRelayCount is the number of servers above which each shares partitions with enough others to find relays.
const maxListedRelayCount = 64

const serverPollInterval = 50 * time.Millisecond

// contact is a server's latest heartbeat or keepalive.
type contact struct {
	time time.Duration
	// failedDirectories is empty, or parallel to storeErrors.
	storeErrors, failedDirectories []string
	registration                   *protocol.ServerRegistration
	session                        uint64
	timeout                        time.Duration
	// A server that sendsKeepalives is down only after its silence hasFailedProbe, because its proxies may have failed.
	sendsKeepalives, hasFailedProbe bool
	// hasOverdueHeartbeat means that the server's reports may be out of date.
	hasOverdueHeartbeat bool
	// mayBeStale means that the session resumed at resumeTime, and that no heartbeat has arrived clearly later. Those of a
	// server that has stopped may have been queued in the network, or while this leader was paused.
	mayBeStale bool
	resumeTime time.Duration
	// pendingCount counts the session's later heartbeats that are waiting for this leader, and seenAt holds time,
	// or the later time at which one of those ended unprocessed.
	pendingCount, seenAt atomic.Int64
}

// recordArrival keeps a sender that is up so until finish, because the leader's own delay is not a server's failure.
func (s *Service) recordArrival(request *protocol.ServerHeartbeatRequest) (finish func(isProcessed bool)) {
	value, _ := s.contacts.Load(request.Registration.GetName())
	latest, ok := value.(*contact)
	if !ok || latest.session != request.Session || latest.measureSilence(s.options.Scheduler.Now()) > latest.timeout {
		return func(bool) {}
	}
	latest.pendingCount.Add(1)
	return func(isProcessed bool) {
		if !isProcessed {
			latest.seenAt.Store(int64(s.options.Scheduler.Now()))
		}
		latest.pendingCount.Add(-1)
	}
}

// recordContact completes latest, and makes it the server's contact.
func (s *Service) recordContact(server *serverEntry, latest *contact) {
	previous, wasUp := server.contact, s.detector.isUp(server, s.options.Scheduler.Now())
	switch {
	case previous == nil || previous.session != latest.session: // Opening a session takes a round trip.
	case !wasUp || previous.time < s.detector.listeningSince:
		latest.mayBeStale, latest.resumeTime = true, latest.time
	case previous.mayBeStale && latest.time-previous.resumeTime < s.detector.interval/2:
		latest.mayBeStale, latest.resumeTime = true, previous.resumeTime
	}
	latest.timeout = s.detector.getTimeout()
	latest.seenAt.Store(int64(latest.time))
	server.contact = latest
	server.isSilentSinceRemoval = server.isSilentSinceRemoval && latest.time < server.removalTime
	s.contacts.Store(latest.registration.Name, latest)
}

// measureSilence returns the time since the server was last known to be running.
func (c *contact) measureSilence(now time.Duration) time.Duration {
	if c.pendingCount.Load() > 0 {
		return 0
	}
	return now - time.Duration(c.seenAt.Load())
}

// failureDetector derives each server's liveness from the time of its latest contact.
type failureDetector struct {
	interval     time.Duration
	isLeading    bool
	activityTime time.Duration
	// listeningSince is when this replica took office or resumed from a stall. Silence before then means nothing.
	listeningSince time.Duration
	// inheritedDowntimes are the outages that earlier leaders had recorded by listeningSince.
	inheritedDowntimes map[*serverEntry]time.Duration
	serverLists
}

func (d *failureDetector) getTimeout() time.Duration {
	return protocol.ComputeLivenessTimeout(d.interval)
}

// recordActivity notes that this leader is running. At the start of a term, and after a stall,
// it starts listening anew.
func (d *failureDetector) recordActivity(servers []*serverEntry, now time.Duration) {
	wasListening := d.isLeading && now-d.activityTime <= d.getTimeout()
	d.activityTime = now
	if wasListening {
		return
	}
	d.isLeading = true
	d.listeningSince = now
	d.inheritedDowntimes = map[*serverEntry]time.Duration{}
	for _, server := range servers {
		d.inheritedDowntimes[server] = time.Duration(server.row.Downtime)
	}
}

// getLiveness also returns how long a server that is down has been down.
func (d *failureDetector) getLiveness(server *serverEntry, now time.Duration) (policy.Liveness, time.Duration) {
	switch listeningTime := now - d.listeningSince; {
	case d.isUp(server, now):
		return policy.Up, 0
	case server.contact != nil && server.contact.time >= d.listeningSince:
		return policy.Down, server.contact.measureSilence(now)
	case !d.isLeading || d.isAwaitingServers(now) && server.row.Downtime == 0:
		return policy.Unknown, 0
	default:
		return policy.Down, d.inheritedDowntimes[server] + listeningTime
	}
}

// measureOutage returns the downtime of a server whose heartbeat arrives now, or 0 if it has just joined the cluster.
func (d *failureDetector) measureOutage(server *serverEntry, now time.Duration) time.Duration {
	if _, wasRegistered := d.inheritedDowntimes[server]; !wasRegistered && server.contact == nil {
		return 0
	}
	_, downtime := d.getLiveness(server, now)
	return downtime
}

// isAwaitingServers reports whether a running server may not have reached this leader yet. The second timeout is for
// the server to find the new leader.
func (d *failureDetector) isAwaitingServers(now time.Duration) bool {
	return now-d.listeningSince <= 2*d.getTimeout()
}

// WaitForServers delays a report of a new leader until each server has sent it a heartbeat, is recorded as down, or has
// been silent for the heartbeat timeout. It fails on a follower.
func (s *Service) WaitForServers(ctx context.Context) error {
	scheduler, detector := s.options.Scheduler, &s.detector
	startTime := scheduler.Now()
	return sched.Poll(ctx, scheduler, serverPollInterval, func() (isDone bool, err error) {
		err = s.readMap(ctx, func(state.Reader) error {
			now := scheduler.Now()
			if detector.isLeading {
				startTime = min(startTime, detector.listeningSince)
			}
			isAwaited := func(server *serverEntry) bool {
				liveness, _ := detector.getLiveness(server, now)
				return liveness == policy.Unknown && len(server.stores) > 0
			}
			isDone = now-startTime > detector.getTimeout() || !slices.ContainsFunc(s.clusterMap.servers, isAwaited)
			return nil
		})
		return isDone, err
	})
}

func (d *failureDetector) isUp(server *serverEntry, now time.Duration) bool {
	latest := server.contact
	return latest != nil &&
		(latest.measureSilence(now) <= d.getTimeout() || latest.sendsKeepalives && !latest.hasFailedProbe)
}

// hasOverdueHeartbeat reports whether the server's stores may have changed since its reports.
func (e *serverEntry) hasOverdueHeartbeat() bool {
	return e.contact != nil && e.contact.hasOverdueHeartbeat
}

func (d *failureDetector) updateDownServers(servers []*serverEntry, now time.Duration) {
	var names, addresses, relayAddresses []string
	var stores []uint64
	isRunning := map[string]bool{}
	for _, server := range servers {
		for _, store := range server.stores {
			if store.isOpening() {
				stores = append(stores, store.id)
			}
		}
		if d.isUp(server, now) {
			isRunning[server.row.Registration.Address] = true
		}
		if liveness, _ := d.getLiveness(server, now); liveness == policy.Down && len(server.stores) > 0 {
			names, addresses = append(names, server.row.Registration.Name), append(addresses, server.row.Registration.Address)
		} else if len(server.stores) > 0 && len(servers) <= maxListedRelayCount {
			relayAddresses = append(relayAddresses, server.row.Registration.Address)
		}
	}
	// A replacement may have the address of a server that is down.
	addresses = slices.DeleteFunc(addresses, func(address string) bool { return isRunning[address] })
	slices.Sort(names)
	slices.Sort(stores)
	d.downServers, d.downAddresses, d.downStores, d.relayAddresses = names, addresses, stores, relayAddresses
}

func (s *storeEntry) isOpening() bool { return s.usage.GetOpeningTime() > 0 }
