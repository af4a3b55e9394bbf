package simulation

import (
	"context"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
	"github.com/timbrel-animation/cowstore/test/simulation/virtual"
)

const (
	minTickInterval = 100 * time.Millisecond
	maxTickInterval = 15 * time.Second
	// Each interval exceeds the previous one by 1/tickGrowthDivisor, so 128 ticks lead from the minimum to the maximum.
	tickGrowthDivisor = 25
)

// consensusClock is the time of the consensus cores. A day has 4 million real ticks, so it ticks rapidly only after a
// disturbance. The cores count each tick as core.TickInterval, and their safety does not depend on its true length.
type consensusClock struct {
	process  *virtual.Process
	wakeup   sched.Signal
	interval time.Duration
	now      time.Duration
}

func (s *simulation) startConsensusClock() *consensusClock {
	c := &consensusClock{process: s.StartProcess("clock"), wakeup: sched.NewSignal(), interval: minTickInterval}
	c.process.Go(func() {
		for {
			if s.pollInterval == 0 {
				c.interval = core.TickInterval
			}
			c.process.Wait(context.Background(), c.wakeup, c.interval)
			c.now, c.interval = c.now+core.TickInterval, min(c.interval+c.interval/tickGrowthDivisor, maxTickInterval)
			for _, catalog := range s.catalogs {
				if r := catalog.replica; r.process.IsRunning() {
					r.submitInput(func() { r.engine.Tick(0) })
				}
			}
		}
	})
	return c
}

func (c *consensusClock) accelerateTicks() {
	c.interval = minTickInterval
	c.process.Notify(c.wakeup)
}
