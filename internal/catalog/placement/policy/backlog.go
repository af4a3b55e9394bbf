package policy

import (
	"slices"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// Backlog is what a Plan knows about the copying that follows it.
type Backlog struct {
	// FillingStoreCount counts the stores that have blocks to copy.
	FillingStoreCount int
	// ImbalanceBytes estimates the rebalancing moves that are not in the cluster map yet.
	ImbalanceBytes int64
}

// IsFilling reports whether the member is up and has blocks to copy, or has yet to create its replica.
func (m Member) IsFilling() bool {
	return m.isUp() && !m.IsComplete && (m.MissingCount > 0 || !m.AcceptsPuts)
}

func (p *planner) countFillingStores() int {
	return countFunc(p.allocations, func(allocated allocation) bool { return allocated.isFilling })
}

// estimateImbalance returns the bytes that bring the emptiest destinations within the tolerance of the others.
func (p *planner) estimateImbalance() (byteCount int64) {
	var weight, capacity float64
	for _, store := range p.destinations {
		weight, capacity = weight+p.allocations[store.Index].weight, capacity+store.getCapacity()
	}
	meanLoad := weight / capacity
	targetLoad := meanLoad - min(maxTolerance, relativeTolerance*meanLoad)/2
	// A part of each load is emptyWeight, which is not copied.
	dataFraction := max(1-float64(len(p.Partitions))*block.ReplicaCount*p.emptyWeight/weight, 0)
	for _, store := range p.destinations {
		byteCount += int64(max(targetLoad-p.getLoad(store), 0) * store.getCapacity() * dataFraction)
	}
	return byteCount
}

// isRebalancing reports whether the plan or the cluster map has a move from a store that is not draining.
func (p *planner) isRebalancing() bool {
	isRebalance := func(replacement Replacement) bool { return replacement.Reason == Rebalance }
	isSource := func(former FormerMember) bool { return former.IsComplete && !former.Store.IsDraining }
	for index := range p.Partitions {
		if slices.ContainsFunc(p.Partitions[index].FormerMembers, isSource) {
			return true
		}
	}
	return slices.ContainsFunc(p.plan.Replacements, isRebalance)
}
