package placement

import (
	"context"
	"time"

	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// Summaries wait for the next of barriersPerInterval points in time, and share its read barrier. One for each would be
// most of an idle leader's work.
const barriersPerInterval = 10

// handleKeepaliveSummary answers after a read barrier, because a server takes the answer as contact (R5).
func (s *Service) handleKeepaliveSummary(
	ctx context.Context, summary *protocol.KeepaliveSummary,
) (*protocol.KeepaliveSummaryResponse, error) {
	arrivalTime := s.options.Scheduler.Now()
	if period := time.Duration(s.barrierPeriod.Load()); period > 0 {
		s.options.Scheduler.Wait(ctx, nil, period-arrivalTime%period)
	}
	response := &protocol.KeepaliveSummaryResponse{}
	return response, s.readMap(ctx, func(reader state.Reader) error {
		if s.detector.isLeading {
			s.detector.recordActivity(s.clusterMap.servers, s.options.Scheduler.Now())
		}
		view, confirmWorker := s.updateView(reader), s.options.NewWorkerCheck(reader)
		for _, keepalive := range summary.Keepalives {
			answer := &protocol.KeepaliveAnswer{Status: protocol.KeepaliveAnswer_OUTDATED}
			server := s.clusterMap.serversByName[keepalive.Name]
			if s.recordKeepalive(server, keepalive, arrivalTime-time.Duration(max(keepalive.Age, 0))) {
				if keepalive.ViewVersion == view.version && !server.hasChangesAfter(keepalive.MapVersion) &&
					!keepalive.HasOverdueHeartbeat {
					answer.Status = protocol.KeepaliveAnswer_CURRENT
				}
				answer.IsCollectorCurrent = confirmWorker(server.row.Registration.Address)
			}
			response.Answers = append(response.Answers, answer)
		}
		response.HeartbeatInterval = int64(view.interval)
		s.barrierPeriod.Store(int64(view.interval / barriersPerInterval))
		if summary.HealthVersion != nil && *summary.HealthVersion != view.version {
			response.Health = &protocol.ServerHealth{
				Version: view.version, DownAddresses: view.downAddresses, DownStores: view.downStores,
			}
		}
		return nil
	})
}

// recordKeepalive extends the contact of a server that is up to seenTime. It reports whether the keepalive counts: only
// a heartbeat opens a session or ends an outage. server is nil for an unknown name.
func (s *Service) recordKeepalive(server *serverEntry, keepalive *protocol.Keepalive, seenTime time.Duration) bool {
	if server == nil || !s.detector.isUp(server, s.options.Scheduler.Now()) {
		return false
	}
	previous := server.contact
	if !previous.sendsKeepalives || previous.session != keepalive.Session {
		return false
	}
	if seenTime > previous.time {
		s.recordContact(server, &contact{
			time: seenTime, storeErrors: previous.storeErrors, registration: previous.registration, session: previous.session,
			failedDirectories: previous.failedDirectories, sendsKeepalives: true,
			hasOverdueHeartbeat: keepalive.HasOverdueHeartbeat,
		})
	}
	return true
}

// hasChangesAfter includes the server's own row, from which a store may have been taken.
func (e *serverEntry) hasChangesAfter(mapVersion uint64) bool {
	for _, store := range e.stores {
		if store.assignmentVersion > mapVersion {
			return true
		}
	}
	return e.row.Version > mapVersion
}
