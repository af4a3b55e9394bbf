package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
)

// meanLatency accumulates the latencies of acknowledged requests.
type meanLatency struct{ total, count time.Duration }

func (m *meanLatency) startTimer(w *world) func(*request) {
	start := w.now
	return func(completed *request) {
		require.True(w.t, completed.isAcknowledged())
		m.total, m.count = m.total+w.now-start, m.count+1
	}
}

// The leader gets 6,000 commits a second, and each of the four followers 10,000 reads.
func TestLoadedGroupSendsAboutOnePacketEachMillisecond(t *testing.T) {
	// On a fast network, some rounds end within their millisecond.
	for roundTrip, maxSentRate := range map[time.Duration]float64{
		2 * linkLatency: 2, 2 * time.Millisecond: 0.75, 8 * time.Millisecond: 0.4,
	} {
		t.Run(fmt.Sprint(roundTrip), func(t *testing.T) {
			w := startWorld(t, 5)
			leader := w.findLeader()
			for _, r := range w.replicas {
				r.sendDelay = roundTrip/2 - linkLatency
			}
			var sentCount, receivedCount float64
			var lastHeader *consensuspb.Header
			w.network.observe = func(p packet) {
				if p.Header != lastHeader && p.from == leader {
					sentCount++
				} else if p.Header != lastHeader && p.to == leader {
					receivedCount++
				}
				lastHeader = p.Header
			}
			var commits, reads meanLatency
			for index := range 40_000 {
				if index%20 < 3 {
					w.propose(leader, commits.startTimer(w))
				}
				w.startRead(w.replicas[1+index%4], (*core.Engine).Read, reads.startTimer(w))
				w.runFor(25 * time.Microsecond)
			}
			sentRate, receivedRate := sentCount/4/1000, receivedCount/4/1000
			t.Logf("packets per follower and ms: sent %.2f, received %.2f; mean latency: commit %s, read %s",
				sentRate, receivedRate, commits.total/commits.count, reads.total/reads.count)
			require.Less(t, sentRate, maxSentRate)
			require.Less(t, receivedRate, 1.5*maxSentRate)
			require.Less(t, commits.total/commits.count, roundTrip+3*syncLatency+roundTrip/2)
			require.Less(t, reads.total/reads.count, roundTrip+3*time.Millisecond)
		})
	}
}

func TestSequentialRequestsAreNotPaced(t *testing.T) {
	const roundTrip = 2 * linkLatency
	w, a, b, _ := startThree(t)
	for index, r := range []*replica{a, b} {
		for range 100 {
			read := w.read(r)
			w.runFor(time.Duration(index+1) * roundTrip)
			require.True(t, read.isAcknowledged())
		}
	}
	for range 100 {
		proposal := w.propose(a, nil)
		w.runFor(roundTrip + syncLatency*12/10)
		require.True(t, proposal.isAcknowledged())
	}
}
