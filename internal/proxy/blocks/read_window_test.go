package blocks

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/flow"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
)

// pathModel is a link that carries 2,000 gets a second, followed by a delay that does not depend on the load.
type pathModel struct {
	delay, diskTime time.Duration

	mutex    sync.Mutex
	idleTime time.Time
}

const linkRate = 2000

func (m *pathModel) crossLink() {
	m.mutex.Lock()
	wait := max(0, time.Until(m.idleTime)) + time.Second/linkRate
	m.idleTime = time.Now().Add(wait)
	m.mutex.Unlock()
	time.Sleep(wait + m.delay)
}

// offerReads returns the reads a second that took at most maxLatency, over 5 s.
func (m *pathModel) offerReads(window *readWindow, rate int, maxLatency time.Duration) int {
	const seconds = 5
	var promptCount atomic.Int64
	var reads sync.WaitGroup
	for range rate * seconds {
		time.Sleep(time.Second / time.Duration(rate))
		reads.Go(func() {
			arrivalTime := time.Now()
			ticket, err := window.queue.Acquire(context.Background(), flow.Request{Cost: blockCost + 64<<10})
			if err != nil {
				return
			}
			defer ticket.Release()
			sentAt := time.Now()
			m.crossLink()
			transitTime := time.Since(sentAt)
			time.Sleep(m.diskTime)
			if window.recordTransitTime(transitTime); time.Since(arrivalTime) <= maxLatency {
				promptCount.Add(1)
			}
		})
	}
	reads.Wait()
	return int(promptCount.Load() / seconds)
}

func runWithWindow(t *testing.T, test func(*readWindow, *pathModel)) {
	synctest.Test(t, func(t *testing.T) {
		window := &readWindow{queue: flow.New(sched.System, readQueueOptions)}
		path := &pathModel{delay: 2 * time.Millisecond}
		require.Equal(t, linkRate/2, path.offerReads(window, linkRate/2, 3*time.Millisecond))
		test(window, path)
	})
}

func TestSaturatedLinkKeepsItsGoodput(t *testing.T) {
	runWithWindow(t, func(window *readWindow, path *pathModel) {
		for _, percent := range []int{130, 400} {
			require.Greater(t, path.offerReads(window, linkRate*percent/100, 50*time.Millisecond), linkRate*9/10)
		}
	})
}

func TestWaitForDisksDoesNotLimitReads(t *testing.T) {
	runWithWindow(t, func(window *readWindow, path *pathModel) {
		path.diskTime = 200 * time.Millisecond
		require.Equal(t, linkRate/2, path.offerReads(window, linkRate/2, 203*time.Millisecond))
	})
}

func TestWindowRecoversFromLongerRoundTrip(t *testing.T) {
	runWithWindow(t, func(window *readWindow, path *pathModel) {
		path.delay = 40 * time.Millisecond
		for range 2 {
			path.offerReads(window, linkRate/2, time.Second)
		}
		require.Equal(t, linkRate/2, path.offerReads(window, linkRate/2, 50*time.Millisecond))
	})
}
