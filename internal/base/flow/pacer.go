package flow

import (
	"context"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// A Pacer lets work run for at least minPause. maxPause keeps a stall of the work from being doubled.
const minPause, maxPause = 5 * time.Millisecond, 100 * time.Millisecond

// Pacer limits background work to half of the time, so that the queues that it causes for a core, a disk or a link
// drain in between. One goroutine uses it.
type Pacer struct {
	scheduler     sched.Scheduler
	workStartTime time.Duration
}

// NewPacer returns the Pacer of work that starts now.
func NewPacer(scheduler sched.Scheduler) *Pacer {
	return &Pacer{scheduler: scheduler, workStartTime: scheduler.Now()}
}

// Pause follows each step of the work. It returns ctx's error if ctx has ended.
func (p *Pacer) Pause(ctx context.Context) error {
	workTime := p.scheduler.Now() - p.workStartTime
	if workTime < minPause {
		return ctx.Err()
	}
	err := sched.Sleep(ctx, p.scheduler, min(workTime, maxPause))
	p.workStartTime = p.scheduler.Now()
	return err
}
