package core

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// eraCheckTimeout bounds the wait for silent witnesses, because a catalog must also start without block servers.
	eraCheckTimeout = 20 * time.Second
	// A call that fails within refusalTimeout has found no process, and is not repeated.
	refusalTimeout = time.Second
)

// eraCheck keeps a process that started without a recovery from campaigning until it has asked the witnesses whether a
// restore or an override has replaced its catalog meanwhile.
type eraCheck struct {
	engine *Engine
	// membership is nil once the check has ended.
	membership *consensuspb.Membership
	deadline   time.Duration
	// hasAnswered is keyed by name, and is false for a witness that does not run.
	hasAnswered map[string]bool
	// witnessedEnd is the highest committed entry that they reported. It outlasts the check.
	witnessedEnd position
}

func (n *Engine) beginEraCheck() {
	n.eraCheck = eraCheck{
		engine: n, membership: n.storage.getCommittedMembership(), deadline: n.env.Now() + eraCheckTimeout,
		hasAnswered: map[string]bool{},
	}
	for _, witness := range n.eraCheck.membership.GetWitnesses() {
		n.eraCheck.pollWitness(witness)
	}
}

func (c *eraCheck) pollWitness(witness *consensuspb.Witness) {
	n, startTime := c.engine, c.engine.env.Now()
	n.env.CallWitness(witness.Address, &protocol.SyncWitnessRequest{}, func(state *protocol.WitnessState, err error) {
		ownEra := block.GetEra(max(n.storage.getEnd().index, n.state.AssignedIndex))
		if witnessed := getRecordPosition(state.GetRecord()); block.GetEra(witnessed.index) == ownEra &&
			c.witnessedEnd.isBelow(witnessed) {
			c.witnessedEnd = witnessed
		}
		switch {
		case !c.isPending():
		case err != nil && n.env.Now()-startTime >= refusalTimeout:
			c.pollWitness(witness)
		case block.GetEra(state.GetRecord().GetIndex()) > ownEra:
			n.rollbackWitness = witness.Name
		default:
			c.hasAnswered[witness.Name] = err == nil
		}
	})
}

// isPending ends the check once it has a result. A leader has passed it, and a recovery asks the witnesses itself.
func (c *eraCheck) isPending() bool {
	if c.membership == nil {
		return false
	}
	n := c.engine
	missing := c.membership.ListMissingWitnesses(func(name string) bool { return c.hasAnswered[name] })
	if len(missing) == 0 || len(c.hasAnswered) == len(c.membership.Witnesses) || n.env.Now() >= c.deadline ||
		n.election.leaderID != raft.None || n.raft == nil {
		c.membership = nil
	}
	return c.membership != nil
}

// lacksWitnessedEntry reports whether a log that ends at end lacks a committed entry. Raft would elect it only with the
// vote of a replica that was rolled back together with its marker.
func (c *eraCheck) lacksWitnessedEntry(end position) bool {
	return end.isBelow(c.witnessedEnd) && block.GetEra(end.index) == block.GetEra(c.witnessedEnd.index)
}
