package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/network/connection"
)

const (
	drainPollInterval     = 500 * time.Millisecond
	drainProgressInterval = 10 * time.Second
	pollsPerElapsedTime   = 20
	// drainStallTimeout outlasts the backoff after which a member that has copied its blocks confirms that.
	drainStallTimeout = 10 * time.Second

	noWaitUsage       = "return at once; the data moves in the background"
	forceRemovalUsage = "skip those checks, and give up the last copies that it has"
	keepDisksAdvice   = "keep its data until `cowstore status` shows no under-replicated block"
)

// drainSource is a *protocol.ServerInfo or a *protocol.StoreInfo.
type drainSource interface {
	GetState() protocol.ServerState
	GetUp() bool
	GetMemberCount() int64
	GetFormerMemberCount() int64
	GetIncompleteMoveCount() int64
	GetUnreadableMoveCount() int64
	GetAwaitingFullPassCount() int64
	GetDrainShortfallBytes() int64
}

// drainProgress is the result of one poll. The zero value is that of a drain that has ended.
type drainProgress struct {
	remainingCount int64
	// isPending prolongs the wait after the last partition.
	isPending, isCanceled bool
	// delayCause is what the remaining partitions wait for.
	delayCause string
	// obstacle is why the drain cannot end without the operator.
	obstacle error
}

func describeDrain(source drainSource, subject string) drainProgress {
	progress := drainProgress{
		remainingCount: source.GetMemberCount() + source.GetIncompleteMoveCount(),
		isCanceled:     source.GetState() == protocol.ServerState_SERVER_STATE_ACTIVE,
		delayCause:     "each needs free space elsewhere and its other two servers up",
	}
	if source.GetUp() {
		// Only a running server can drop the copies that have been replaced.
		progress.remainingCount = source.GetMemberCount() + source.GetFormerMemberCount()
	}
	if source.GetAwaitingFullPassCount() > 0 {
		progress.delayCause = "after a restore, copies are released only by a full GC pass: run `cowstore verify`, " +
			"then `cowstore gc resume`"
	}
	switch count := source.GetUnreadableMoveCount(); {
	case source.GetUp() && count > 0 && count == progress.remainingCount:
		progress.obstacle = fmt.Errorf("%s keeps %d partitions because they have blocks of which no copy is readable: "+
			"`cowstore verify` names the files; the drain ends once those are readable or freed, or "+
			"stop the server and use `remove --force` to give them up", subject, count)
	case source.GetDrainShortfallBytes() > 0 && source.GetFormerMemberCount() == 0:
		progress.obstacle = fmt.Errorf("%s of %s do not fit elsewhere: the drain continues once there is space",
			units.FormatSize(source.GetDrainShortfallBytes()), subject)
	}
	return progress
}

// waitUntilDrained polls less often as the drain goes on, because each poll makes the leader scan the cluster map.
func (a *application) waitUntilDrained(
	ctx context.Context, cluster *connection.Connection, subject string, poll func() (drainProgress, error),
) error {
	var stall drainStall
	for elapsed, nextReportTime := time.Duration(0), time.Duration(0); ; {
		progress, err := poll()
		switch {
		case err != nil:
			return err
		case progress.isCanceled:
			return fmt.Errorf("the drain of %s was canceled, and it is active again", subject)
		case progress.remainingCount == 0 && !progress.isPending:
			return nil
		case progress.remainingCount > 0 && elapsed >= nextReportTime:
			fmt.Fprintf(a.stderr, "%d partitions to move%s; %s\n",
				progress.remainingCount, describeDrainRate(ctx, cluster), progress.delayCause)
			nextReportTime = elapsed + drainProgressInterval
		}
		if err := stall.recordPoll(progress.obstacle); err != nil {
			return err
		}
		interval := drainPollInterval
		if progress.obstacle == nil {
			interval = min(max(elapsed/pollsPerElapsedTime, interval), drainProgressInterval)
		}
		if err := sched.Sleep(ctx, sched.System, interval); err != nil {
			return err
		}
		elapsed += interval
	}
}

// describeDrainRate covers all drains. It is empty after an error, as from a leader of v0.3.0.
func describeDrainRate(ctx context.Context, cluster *connection.Connection) string {
	status, err := catalogclient.Call(ctx, cluster.Catalog, protocol.GetRepairStatus, &protocol.Empty{})
	switch {
	case err != nil:
		return ""
	case status.Control.GetPaused():
		return " (paused until `cowstore repair resume`)"
	}
	cells := newCopyReport(status.Drain).formatRow("")
	return fmt.Sprintf(" (all drains: %s at %s, time left %s)", cells[1], cells[2], cells[3])
}

// drainStall is how long an obstacle has lasted.
type drainStall struct{ duration time.Duration }

// recordPoll returns cause once it has lasted for drainStallTimeout.
func (s *drainStall) recordPoll(cause error) error {
	if cause == nil {
		s.duration = 0
	} else if s.duration += drainPollInterval; s.duration >= drainStallTimeout {
		return cause
	}
	return nil
}
