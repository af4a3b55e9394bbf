package core

import (
	"go.etcd.io/raft/v3"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// eraCheck keeps a process that started without a recovery from campaigning until it knows that no restore or override
// has replaced its catalog meanwhile. Either stores its era on a majority of the witnesses, so silence proves nothing.
type eraCheck struct {
	engine *Engine
	// isConfirmed is set by a majority of the witnesses, by a recovery, or by a member whose own check has ended.
	isConfirmed bool
	// hasRecord is keyed by name, and isCallPending by address.
	hasRecord, isCallPending map[string]bool
	// witnessedEnd is the highest committed entry that the witnesses reported. It outlasts the check.
	witnessedEnd position
}

func newEraCheck(engine *Engine) eraCheck {
	return eraCheck{engine: engine, hasRecord: map[string]bool{}, isCallPending: map[string]bool{}}
}

// pollWitnesses is repeated while there is no leader, also after the check, so that witnessedEnd stays current.
func (c *eraCheck) pollWitnesses() {
	for _, witness := range c.engine.storage.getCommittedMembership().GetWitnesses() {
		c.pollWitness(BlockServer{Name: witness.Name, Address: witness.Address})
	}
}

func (c *eraCheck) pollWitness(server BlockServer) {
	n := c.engine
	if c.isCallPending[server.Address] || n.storage.getCommittedMembership().FindWitness(server.Name) == nil {
		return
	}
	c.isCallPending[server.Address] = true
	n.env.CallWitness(server.Address, &protocol.SyncWitnessRequest{}, func(state *protocol.WitnessState, _ error) {
		delete(c.isCallPending, server.Address)
		if state.GetRecord() != nil {
			c.observeRecord(state.Name, getRecordPosition(state.Record))
		}
	})
}

func (c *eraCheck) observeRecord(witnessName string, witnessed position) {
	n := c.engine
	era, ownEra := block.GetEra(witnessed.index), c.getOwnEra()
	if era == ownEra && c.witnessedEnd.isBelow(witnessed) {
		c.witnessedEnd = witnessed
	}
	if era <= ownEra {
		c.hasRecord[witnessName] = true
	} else if c.isPending() {
		n.rollbackWitness = witnessName
	}
}

func (c *eraCheck) getOwnEra() uint64 {
	return block.GetEra(max(c.engine.storage.getEnd().index, c.engine.state.AssignedIndex))
}

// observePollReply believes only a member, because a restore is refused while one runs.
func (c *eraCheck) observePollReply(address string, reply *consensuspb.PollReply) {
	isMember := c.engine.storage.getCommittedMembership().FindByAddress(address) != nil
	if reply.IsEraConfirmed && isMember && block.GetEra(reply.LastIndex) == c.getOwnEra() {
		c.isConfirmed = true
	}
}

// isPending is false during a recovery, which asks the witnesses itself.
func (c *eraCheck) isPending() bool {
	if c.isConfirmed || c.engine.raft == nil {
		return false
	}
	c.isConfirmed = c.engine.election.leaderID != raft.None || len(c.listMissingWitnesses()) == 0
	return !c.isConfirmed
}

func (c *eraCheck) listMissingWitnesses() []string {
	return c.engine.storage.getCommittedMembership().ListMissingWitnesses(func(name string) bool {
		return c.hasRecord[name]
	})
}

// findObstacle returns nil unless the check is pending.
func (c *eraCheck) findObstacle() *consensuspb.Obstacle {
	if !c.isPending() {
		return nil
	}
	return describeMissingWitnesses(c.listMissingWitnesses(), c.engine.config.Name)
}

// lacksWitnessedEntry reports whether a log that ends at end lacks a committed entry. Raft would elect it only with the
// vote of a replica that was rolled back together with its marker.
func (c *eraCheck) lacksWitnessedEntry(end position) bool {
	return end.isBelow(c.witnessedEnd) && block.GetEra(end.index) == block.GetEra(c.witnessedEnd.index)
}
