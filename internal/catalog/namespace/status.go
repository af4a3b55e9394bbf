package namespace

import (
	"cmp"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// purgeBacklogAlertThreshold is well inside the slack of the 24-hour reclamation promise.
const purgeBacklogAlertThreshold = time.Hour

// Statistics describes what this process has done as the leader.
type Statistics struct {
	// Commits, Conflicts and OtherRefusals count the results returned, including those of resent attempts.
	Commits, Conflicts, OtherRefusals uint64
	// TaskRows counts the versions, entries and other rows that background tasks have processed.
	TaskRows uint64
	// LiveLeases is the number of leases at the last epoch that this process advanced, plus those opened since.
	LiveLeases uint64
}

type counters struct {
	commits, conflicts, otherRefusals, taskRows, liveLeases atomic.Uint64
}

func (c *counters) countResult(result *protocol.CommitResult) {
	switch {
	case result == nil:
	case result.Refusal == nil:
		c.commits.Add(1)
	case errcode.Code(result.Refusal.Code) == errcode.Conflict:
		c.conflicts.Add(1)
	default:
		c.otherRefusals.Add(1)
	}
}

// Statistics returns the service's counters.
func (s *Service) Statistics() Statistics {
	return Statistics{
		Commits:       s.counters.commits.Load(),
		Conflicts:     s.counters.conflicts.Load(),
		OtherRefusals: s.counters.otherRefusals.Load(),
		TaskRows:      s.counters.taskRows.Load(),
		LiveLeases:    s.counters.liveLeases.Load(),
	}
}

// ReportStatus adds an alert to status if purging or a mirror has fallen behind.
func (s *Service) ReportStatus(reader state.Reader, status *protocol.ClusterStatus) {
	s.reportMirrors(reader, status)
	limit := purgeBefore.Get(reader)
	oldestEpoch, ok := findOldestDuePurge(reader)
	if !ok {
		return
	}
	current, epoch := GetSettings(reader), GetEpoch(reader)
	backlog := time.Duration(limit-oldestEpoch) * current.EpochInterval
	// A shorter retention makes a large backlog at once, which is overdue only once it has lasted.
	duration := time.Duration(epoch-min(cmp.Or(s.backlogEpoch.Load(), epoch), epoch)) * current.EpochInterval
	if isOverdue := min(backlog, duration) > current.GetStallAge(); isOverdue || backlog > purgeBacklogAlertThreshold {
		status.Alerts = append(status.Alerts, &protocol.Alert{
			Name: "purge_backlog", Critical: isOverdue,
			Message: fmt.Sprintf("the catalog is %s behind in purging deleted versions, so their space returns late", backlog),
			Remedy:  "none after a large delete or a shorter retention; otherwise check the catalog leader's disk and CPU",
		})
	}
}
