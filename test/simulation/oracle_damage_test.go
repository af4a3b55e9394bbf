package simulation

import (
	"slices"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// damageRecord is a fault that destroys data on one server, from its injection until its repair.
type damageRecord struct {
	server string
	// lostKeys are the blocks of which server has lost a copy since the injection.
	lostKeys map[block.Key]bool
}

func (s *storageOracle) beginDamage(server string) *damageRecord {
	damage := &damageRecord{server: server, lostKeys: map[block.Key]bool{}}
	s.damages = append(s.damages, damage)
	return damage
}

func (s *storageOracle) endDamage(damage *damageRecord) {
	s.damages = removeElement(s.damages, damage)
}

// recordLostCopy attributes the loss of a copy to the unrepaired damage on server, if there is any.
func (s *storageOracle) recordLostCopy(server string, key block.Key) {
	for _, damage := range s.damages {
		if damage.server == server {
			damage.lostKeys[key] = true
		}
	}
}

// checkDurability requires three servers that each have a copy of a reachable block, or lost it to unrepaired damage.
func (s *storageOracle) checkDurability(key block.Key) {
	holders := s.listHolders(key)
	servers := slices.Clone(holders)
	for _, damage := range s.damages {
		if damage.lostKeys[key] && !slices.Contains(servers, damage.server) {
			servers = append(servers, damage.server)
		}
	}
	if len(servers) < block.ReplicaCount {
		s.Failf("promise 1: reachable block %s is only on %v, and injected damage destroyed it on %v",
			key, holders, servers[len(holders):])
	}
}

// isRepaired reports whether three members hold each of damage.lostKeys that is committed, or may still be. A former
// member's copy does not count: R13 may release it on confirmations from before the damage was detected.
func (s *storageOracle) isRepaired(damage *damageRecord, countMemberCopies func(block.Key) int) bool {
	s.protection.refresh()
	lacksCopy := func(record *blockRecord) bool {
		return damage.lostKeys[record.key] && len(record.stores) >= block.ReplicaCount &&
			countMemberCopies(record.key) < block.ReplicaCount
	}
	for _, record := range s.protection.blocks {
		if record.referenceCount > 0 && lacksCopy(record) {
			return false
		}
	}
	return !slices.ContainsFunc(s.protection.pendingBlocks, lacksCopy)
}
