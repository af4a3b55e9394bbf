package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
)

func TestTwoLostDisksOfFiveRecoverWhileAThirdReplicaRejoins(t *testing.T) {
	w, a, b, c, d, e := startFive(t)
	w.blockPackets(func(p packet) bool { return p.to == d && p.Message != nil || p.isWithin(d, e) })
	d.reboot()
	d.start()
	w.runUntil(livenessTimeout, "d is a learner", func() bool {
		role := w.history.membership.FindByName(d.name).Role
		return role == consensuspb.Role_ROLE_LEARNER && !d.getStatistics().IsRecovering
	})
	w.commitOnlyOn(a, b, e)
	c.reboot()
	c.start()
	a.restartErased()
	e.restartErased()
	w.blockPackets(nil)
	w.requireProgress(w.replicas...)
}

// startPromotion returns once the leader a has applied the promotion of c, which no one else knows to be committed.
func startPromotion(t *testing.T) (w *world, a, b, c *replica) {
	w = newWorld(t, 1, 2, 1)
	a, b, c = w.replicas[0], w.replicas[1], w.replicas[2]
	w.startReplicas()
	w.requireProgress(a, b)
	w.waitForWitnesses(w.servers...)
	w.addMember(c)
	var promotionIndex uint64
	w.blockPackets(func(p packet) bool {
		for _, entry := range p.Message.GetEntries() {
			if learner := w.history.membership.FindByName(c.name); learner != nil && promotionIndex == 0 &&
				entry.GetType() == raftpb.EntryConfChange && entry.GetIndex() > learner.AssignedIndex {
				promotionIndex = entry.GetIndex()
				for _, s := range w.servers {
					s.witness = nil
				}
			}
		}
		return promotionIndex != 0 && p.from == a && (p.Message == nil || p.Message.GetCommit() >= promotionIndex)
	})
	w.runUntil(livenessTimeout, "c is a voter", func() bool { return w.history.membership.FindByName(c.name).IsVoter() })
	a.kill()
	w.runFor(time.Second)
	for _, s := range w.servers {
		s.start()
	}
	return w, a, b, c
}

func TestLeaderLosesItsDiskJustAfterAPromotion(t *testing.T) {
	w, a, b, c := startPromotion(t)
	a.restartErased()
	w.blockPackets(nil)
	w.requireProgress(a, b, c)
}

func TestLeaderAndPromotedReplicaLoseTheirDisks(t *testing.T) {
	w, a, _, c := startPromotion(t)
	a.restartErased()
	c.restartErased()
	w.blockPackets(nil)
	a.requireWait("half or more of the voters")
}

// The four voters have a majority of a, b and d. But until a had applied the promotion of d, it committed with b alone.
func TestHalfOfTheVotersDoNotSufficeAfterAPromotion(t *testing.T) {
	w := startWithSpares(t, 2)
	a, b, d, e := w.replicas[0], w.replicas[1], w.replicas[3], w.replicas[4]
	// Without its reports, e is never promoted.
	w.blockPackets(func(p packet) bool { return p.from == e && p.Header.GetPing() != nil })
	w.addMember(e)
	w.runFor(time.Second)
	w.addVoters(d)
	require.False(t, w.history.membership.FindByName(e.name).IsVoter())
	a.restartErased()
	b.restartErased()
	w.blockPackets(nil)
	a.requireWait("half or more of the voters")
}
