package nodecheck

import (
	"context"
	"fmt"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const clientReportLifetime = 20 * time.Second

// clientReport is the latest accepted protocol.ReportUnreachable about a node.
type clientReport struct {
	userName string
	time     time.Duration
}

// RecordUnreachable serves protocol.ReportUnreachable. It ignores a report unless the node has passed a check since the
// client's calls began to fail: otherwise the fault is not particular to clients, and has its own alert.
func (s *Service) RecordUnreachable(ctx context.Context, request *protocol.ReportUnreachableRequest) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	latest, now := s.results[request.Address], s.options.Scheduler.Now()
	if latest.response != nil && latest.failureCount == 0 && now-latest.successTime < time.Duration(request.Duration) {
		latest.clientReport = &clientReport{rpc.GetPeer(ctx).Name, now}
		s.results[request.Address] = latest
	}
}

func (r result) buildClientAlert(subject string, now time.Duration) *protocol.Alert {
	if r.clientReport == nil || now-r.clientReport.time > clientReportLifetime {
		return nil
	}
	return &protocol.Alert{
		Name:    "client_link_failed",
		Message: fmt.Sprintf("%s answers the leader, and not a client of user %q", subject, r.clientReport.userName),
		Remedy:  "check the routes and firewalls between it and the clients, and its load",
	}
}
