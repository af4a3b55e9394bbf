package policy

import (
	"cmp"
	"slices"
)

const (
	// maxMovesPerStore bounds the planned moves from one store, and the rebalancing moves to one store, at a time.
	maxMovesPerStore = 4
	// maxSourcesPerDestination bounds the search for a partition that fits a destination.
	maxSourcesPerDestination = 32
	// Two stores are balanced if their loads differ by less than relativeTolerance of the higher, or by maxTolerance.
	relativeTolerance = 0.1
	maxTolerance      = 0.035
	// reversalFactor widens the tolerance for a move that reverses a store's recent one. Uploads and sweeps make loads
	// fluctuate, and following each fluctuation would copy garbage back and forth.
	reversalFactor = 5
	// Uploads and sweeps reach the stores unevenly. While they change the cluster's fill quickly, the tolerance grows by
	// fluctuationFactor times that change, up to maxFluctuationTolerance.
	fluctuationFactor       = 2
	maxFluctuationTolerance = 0.4
	// maxSizeDifference is the share of a partition's weight by which its members may differ when it is rebalanced.
	maxSizeDifference = 0.2
	// maxGapFraction is the share of the difference in load that one move may add to the destination. It is below 1 so
	// that the reverse move is never an improvement.
	maxGapFraction = 0.8
)

// planMoves plans the replacements that are not urgent. They touch only stable partitions, so a move never begins
// while a partition has fewer than three copies.
func (p *planner) planMoves() {
	for index := range p.Partitions {
		if partition := &p.Partitions[index]; partition.isStable() {
			p.planEviction(partition)
		}
	}
	p.planRebalancing()
}

func (p *planner) canSend(store *Store) bool {
	return p.allocations[store.Index].outgoingCount < maxMovesPerStore
}

// planEviction moves a member that is draining, or that is in a worse rack than it could be.
func (p *planner) planEviction(partition *Partition) {
	for _, member := range partition.Members {
		old := member.Store
		if p.isReplaced[partition.ID] || !p.canSend(old) {
			continue
		}
		others := partition.listOtherStores(old)
		if old.IsDraining {
			p.replace(partition, old, p.chooseDestination(partition, others, p.uploadReserve), Drain)
		} else if penalty := p.getRackPenalty(partition, others, old.Rack); penalty > 0 &&
			penalty > p.getLowestRackPenalty(partition, others) {
			destination := p.chooseDestination(partition, others, p.uploadReserve)
			if destination != nil && !destination.IsUnreliable &&
				p.getRackPenalty(partition, others, destination.Rack) < penalty {
				p.replace(partition, old, destination, RackSpread)
			}
		}
	}
}

// planRebalancing pairs the emptiest stores with the fullest. Each sends or receives at most one partition per plan.
func (p *planner) planRebalancing() {
	compareLoads := func(a, b *Store) int {
		return cmp.Or(cmp.Compare(p.getLoad(a), p.getLoad(b)), cmp.Compare(a.Index, b.Index))
	}
	sources := slices.DeleteFunc(slices.Clone(p.Stores), func(store *Store) bool {
		return !store.isInService() || !p.canSend(store)
	})
	slices.SortFunc(sources, compareLoads)
	allowances := p.computeMachineAllowances()
	for _, destination := range slices.SortedFunc(slices.Values(p.destinations), compareLoads) {
		// A store that has returned looks empty until its former memberships are reinstated or released.
		allocated := p.allocations[destination.Index]
		if allocated.incomingCount >= maxMovesPerStore || allocated.outgoingCount > 0 || destination.IsUnreliable {
			continue
		}
		for index := len(sources) - 1; index >= max(0, len(sources)-maxSourcesPerDestination); index-- {
			source := sources[index]
			gap := p.getLoad(source) - p.getLoad(destination)
			tolerance := min(maxTolerance, relativeTolerance*p.getLoad(source))
			if gap <= tolerance+min(fluctuationFactor*p.Fluctuation, maxFluctuationTolerance) {
				break
			}
			if (source.RecentMove == Incoming || destination.RecentMove == Outgoing) && gap <= reversalFactor*tolerance {
				continue
			}
			if source.Machine != destination.Machine && allowances[destination.Machine] <= 0 {
				continue
			}
			if partition := p.choosePartition(source, destination, maxGapFraction*gap); partition != nil {
				allowances[destination.Machine]--
				p.replace(partition, source, destination, Rebalance)
				sources = slices.Delete(sources, index, index+1)
				break
			}
		}
	}
}

// computeMachineAllowances returns how many more partitions each machine may receive. However large it is, enough
// must stay writable without it.
func (p *planner) computeMachineAllowances() map[string]int {
	allowances, storeCounts := map[string]int{}, map[string]int{}
	for _, store := range p.Stores {
		allowances[store.Machine] -= len(p.allocations[store.Index].partitions)
		storeCounts[store.Machine]++
	}
	for machine, storeCount := range storeCounts {
		allowances[machine] += len(p.Partitions) - countRequiredWritable(len(p.Stores)-storeCount)
	}
	return allowances
}

// choosePartition returns a random partition of source that adds at most maxLoad to destination, or nil.
func (p *planner) choosePartition(source, destination *Store, maxLoad float64) *Partition {
	partitions := p.allocations[source.Index].partitions
	maxWeight, offset := maxLoad*destination.getCapacity(), p.random.IntN(max(len(partitions), 1))
	for index := range partitions {
		partition := partitions[(offset+index)%len(partitions)]
		if p.getWeight(partition) > maxWeight || p.isReplaced[partition.ID] || !partition.isStable() ||
			p.isBeingSwept(partition) {
			continue
		}
		others := partition.listOtherStores(source)
		if p.canReceive(destination, partition, others, p.uploadReserve) &&
			p.getRackPenalty(partition, others, destination.Rack) <= p.getRackPenalty(partition, others, source.Rack) {
			return partition
		}
	}
	return nil
}

// isBeingSwept reports whether one member has freed much of what another still holds, whose load is thus about to fall.
func (p *planner) isBeingSwept(partition *Partition) bool {
	return slices.ContainsFunc(partition.Members, func(member Member) bool {
		return member.Bytes > 0 && float64(partition.Bytes-member.Bytes) > maxSizeDifference*p.getWeight(partition)
	})
}
