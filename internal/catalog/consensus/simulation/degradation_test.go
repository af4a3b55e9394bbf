package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newSegmentCounter returns a core.Config.CountSegments by which each link carries 100 segments between two calls.
func (w *world) newSegmentCounter() func(string) (uint32, uint32) {
	sentCounts, retransmittedCounts := map[string]uint32{}, map[string]uint32{}
	return func(address string) (uint32, uint32) {
		sentCounts[address] += 100
		retransmittedCounts[address] += w.getReplica(address).retransmissionPercent
		return sentCounts[address], retransmittedCounts[address]
	}
}

func TestDegradedReplicaStopsLeadingAndIsNamedUntilItRecovers(t *testing.T) {
	for name, fault := range map[string]struct {
		conditions
		expectedAlert string
	}{
		"loss":      {conditions{retransmissionPercent: 5}, "catalog_link_slow"},
		"slow link": {conditions{sendDelay: 50 * time.Millisecond}, "catalog_link_slow"},
		"slow disk": {conditions{syncDelay: 150 * time.Millisecond}, "catalog_disk_slow"},
		"hung disk": {conditions{stallEnd: never}, "catalog_disk_slow"},
	} {
		for index, role := range []string{"leader", "follower"} {
			t.Run(name+" of the "+role, func(t *testing.T) {
				w := startWorld(t, 3)
				w.startLoad()
				degraded := w.replicas[index]
				degraded.conditions = fault.conditions
				w.runFor(8 * time.Second)
				leader := w.findLeader()
				require.NotSame(t, degraded, leader)
				require.Len(t, leader.listAlerts(), 1)
				require.Contains(t, leader.requireAlert(fault.expectedAlert).Message, "replica "+degraded.name)

				degraded.conditions = conditions{}
				w.runUntil(30*time.Second, "the alert ends", func() bool { return len(leader.listAlerts()) == 0 })
				require.Same(t, leader, w.findLeader())
			})
		}
	}
}

func TestThrottledFollowerIsNamed(t *testing.T) {
	w, a, b, _ := startThree(t)
	b.throttleCPU()
	w.runFor(8 * time.Second)
	require.Contains(t, a.requireAlert("catalog_cpu_slow").Message, "replica b")
}

func TestLeadershipStaysIfEveryLinkLosesPackets(t *testing.T) {
	w, a, _, _ := startThree(t)
	for _, r := range w.replicas {
		r.retransmissionPercent = 5
	}
	w.runFor(15 * time.Second)
	require.Zero(t, a.getStatistics().TransferCount)
}
