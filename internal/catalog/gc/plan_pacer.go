package gc

import (
	"context"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

const (
	// planByteRate sends the plans of 1,200 block servers, with the frontiers of 10,000 leases, in under 2 s.
	planByteRate = 8 << 20
	// maxPlanWait is below a caller's timeout, and minPlanWait is not worth a timer.
	minPlanWait, maxPlanWait = time.Millisecond, 2 * time.Second
)

// planPacer keeps the sweep plans, which every block server requests at a release, from filling the leader's link.
type planPacer struct {
	mutex sync.Mutex
	// The plans that were admitted until admissionTime take backlog from then on.
	admissionTime, backlog time.Duration
}

// waitForTurn returns once a plan of planSize bytes may be sent.
func (p *planPacer) waitForTurn(ctx context.Context, scheduler sched.Scheduler, planSize int) error {
	p.mutex.Lock()
	now := scheduler.Now()
	wait := max(p.backlog-max(now-p.admissionTime, 0), 0)
	if wait <= maxPlanWait {
		p.admissionTime, p.backlog = now, wait+time.Duration(planSize)*time.Second/planByteRate
	}
	p.mutex.Unlock()
	switch {
	case wait > maxPlanWait:
		return errcode.Overloaded.Errorf("the catalog leader has a backlog of %s of sweep plans", wait)
	case wait < minPlanWait:
		return nil
	}
	return sched.Sleep(ctx, scheduler, wait)
}
