package policy

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

const (
	// ReplicasPerStore is the default mean number of partition replicas on a store.
	ReplicasPerStore = 32
	// candidateCount is how many equally suitable stores compete on load for one replica. Comparing all of them would
	// send every move to the same few stores.
	candidateCount = 16
	// A repair compares more, to find a disk that takes no part in another.
	repairCandidateCount = 64
	// emptyLoad is the load of a store with ReplicasPerStore empty partitions. It stands for their future growth, and
	// makes an empty cluster balance by partition count.
	emptyLoad = 0.1
	// Only an empty partition has all of its members in one rack rather than one in its excluded rack.
	excludedRackPenalty = block.ReplicaCount
	singleRackPenalty   = excludedRackPenalty + 1
	// unreliablePenalty exceeds every result of getRackPenalty.
	unreliablePenalty = singleRackPenalty + 1
)

// Reason is why a member is replaced.
type Reason string

// The values of Reason.
const (
	MemberLost     Reason = "member_lost"
	MemberDown     Reason = "member_down"
	MemberFull     Reason = "member_full"
	MemberReturned Reason = "member_returned"
	CopyReused     Reason = "copy_reused"
	Drain          Reason = "drain"
	MachineSpread  Reason = "machine_spread"
	RackSpread     Reason = "rack_spread"
	Rebalance      Reason = "rebalance"
)

// IsPlanned reports whether the replaced member is up and complete, and counts as a copy during the move.
func (r Reason) IsPlanned() bool {
	return r == CopyReused || r == Drain || r == RackSpread || r == Rebalance
}

// Replacement changes one member of a partition.
type Replacement struct {
	Partition block.PartitionID
	// Version is that of the entry on which the decision rests.
	Version uint64
	// Old is 0 if New fills a vacancy.
	Old, New block.StoreID
	Reason   Reason
}

// Creation is a new partition.
type Creation struct {
	// Members has 0 for a vacancy.
	Members      [block.ReplicaCount]block.StoreID
	ExcludedRack string
}

// Plan is the next set of changes to the cluster map. It has at most one Replacement for each partition.
type Plan struct {
	Replacements []Replacement
	Creations    []Creation
	Backlog
}

// ComputePlan returns the changes to make now. Applying it and calling again converges to a Plan without any.
func ComputePlan(cluster *Cluster, source rand.Source) Plan {
	if cluster.HasUnknownLiveness() {
		return Plan{}
	}
	p := newPlanner(cluster, source)
	if len(p.destinations) == 0 {
		return Plan{}
	}
	p.planRepairs()
	p.planCreations()
	if !cluster.IsGrowing && len(p.plan.Replacements)+len(p.plan.Creations) == 0 {
		imbalanceBytes, fillingStoreCount := p.estimateImbalance(), p.countFillingStores()
		if p.planMoves(); p.isRebalancing() {
			p.plan.ImbalanceBytes = imbalanceBytes
		}
		if cluster.IsPaused {
			return Plan{Backlog: Backlog{fillingStoreCount, p.plan.ImbalanceBytes}}
		}
	}
	p.plan.FillingStoreCount = p.countFillingStores()
	return p.plan
}

// allocation is what a store holds once the moves in progress and in the plan have finished.
type allocation struct {
	partitions []*Partition
	// weight is the sum of getWeight over the store's partitions.
	weight float64
	// incomingBytes is the size of the incomingCount partitions that the store has yet to copy.
	incomingBytes                int64
	incomingCount, outgoingCount int
	// isFilling means that the store has blocks to copy.
	isFilling bool
	// repairBytes is what the store's disk will write and read for the partitions that lack a copy.
	repairBytes int64
	// newPeers has the other members of each partition that the plan creates on the store.
	newPeers []*Store
}

type planner struct {
	*Cluster
	random *rand.Rand
	plan   Plan
	// allocations is indexed by Store.Index.
	allocations []allocation
	// growthBytes, indexed likewise, is nonzero only in keepWritableWithout. It spreads the few writable partitions over
	// all stores, which would otherwise all be on the three emptiest.
	growthBytes []int64
	// destinations are the stores that may receive a replica, in arbitrary order.
	destinations []*Store
	// racks are the racks of destinations, sorted.
	racks       []string
	emptyWeight float64
	isReplaced  map[block.PartitionID]bool

	lastCopyDelay time.Duration
	// freeBytesByMachine is the space of the destinations once the moves in progress and in the plan have finished.
	freeBytesByMachine           map[string]int64
	uploadReserve, outageReserve reserve
}

func newPlanner(cluster *Cluster, source rand.Source) *planner {
	p := &planner{
		Cluster: cluster, random: rand.New(source), growthBytes: make([]int64, len(cluster.Stores)),
		allocations: make([]allocation, len(cluster.Stores)), isReplaced: map[block.PartitionID]bool{},
		lastCopyDelay: cluster.computeLastCopyDelay(),
	}
	var capacity float64
	for _, store := range cluster.Stores {
		if cluster.isDestination(store) {
			p.destinations = append(p.destinations, store)
			capacity += store.getCapacity()
			if index, found := slices.BinarySearch(p.racks, store.Rack); !found {
				p.racks = slices.Insert(p.racks, index, store.Rack)
			}
		}
	}
	p.emptyWeight = emptyLoad * capacity / float64(max(len(p.destinations), 1)*p.scaleReplicasPerStore(100))
	for index := range cluster.Partitions {
		p.addPartition(&cluster.Partitions[index])
	}
	p.initializeReserves(capacity)
	return p
}

func (p *planner) addPartition(partition *Partition) {
	for _, member := range partition.Members {
		allocated := &p.allocations[member.Store.Index]
		if allocated.partitions == nil {
			allocated.partitions = make([]*Partition, 0, ReplicasPerStore*5/4)
		}
		allocated.partitions = append(allocated.partitions, partition)
		allocated.isFilling = allocated.isFilling || member.IsFilling()
		p.allocate(partition, member.Store, member.IsComplete)
	}
	p.chargeRepair(partition)
	for _, former := range partition.FormerMembers {
		if !former.IsStalled {
			p.allocations[former.Store.Index].outgoingCount++
		}
	}
}

func (p *planner) allocate(partition *Partition, store *Store, isComplete bool) {
	allocated := &p.allocations[store.Index]
	allocated.weight += p.getWeight(partition)
	if !isComplete {
		allocated.incomingCount++
		allocated.incomingBytes += partition.Bytes
	}
}

// replace adds a Replacement to the plan. A nil old fills a vacancy; a nil destination does nothing.
func (p *planner) replace(partition *Partition, old, destination *Store, reason Reason) {
	if destination == nil {
		return
	}
	replacement := Replacement{Partition: partition.ID, Version: partition.Version, New: destination.ID, Reason: reason}
	if old != nil {
		replacement.Old = old.ID
		p.allocations[old.Index].weight -= p.getWeight(partition)
		p.allocations[old.Index].outgoingCount++
	}
	p.allocate(partition, destination, false)
	p.allocations[destination.Index].isFilling = true
	p.allocations[destination.Index].repairBytes += partition.Bytes
	p.chargeReserves(destination, partition.Bytes)
	p.isReplaced[partition.ID] = true
	p.plan.Replacements = append(p.plan.Replacements, replacement)
}

func (s *Store) getCapacity() float64 { return float64(max(s.UsedBytes+s.FreeBytes, 1)) }

func (p *planner) getWeight(partition *Partition) float64 {
	return float64(partition.Bytes) + p.emptyWeight
}

// getLoad returns the fraction of the store that its partitions take. It uses the partitions' sizes and not UsedBytes,
// which lags behind moves and would make rebalancing overshoot.
func (p *planner) getLoad(store *Store) float64 {
	return (p.allocations[store.Index].weight + float64(p.growthBytes[store.Index])) / store.getCapacity()
}

func (p *planner) getExcludedRack(partition *Partition) (rack string, isExcluded bool) {
	return partition.ExcludedRack, partition.ExcludedRack != "" && len(p.racks) <= block.ReplicaCount
}

// getRackPenalty returns how undesirable rack is for a member of partition beside others. The best value is 0.
func (p *planner) getRackPenalty(partition *Partition, others []*Store, rack string) int {
	sharingCount := countFunc(others, func(other *Store) bool { return other.Rack == rack })
	excludedRack, isExcluded := p.getExcludedRack(partition)
	switch hasBlocks := partition.BlockCount > 0 || partition.Bytes > 0; {
	case isExcluded && rack == excludedRack:
		return excludedRackPenalty
	case hasBlocks && sharingCount == block.ReplicaCount-1:
		return singleRackPenalty
	}
	return sharingCount
}

func (p *planner) getLowestRackPenalty(partition *Partition, others []*Store) int {
	lowest := singleRackPenalty
	for _, rack := range p.racks {
		if lowest = min(lowest, p.getRackPenalty(partition, others, rack)); lowest == 0 {
			break
		}
	}
	return lowest
}

func sharesMachine(store *Store, others []*Store) bool {
	return slices.ContainsFunc(others, func(other *Store) bool { return other.Machine == store.Machine })
}

// isEligible reports whether store may become a member of partition beside others, if it has the space.
func isEligible(store *Store, partition *Partition, others []*Store) bool {
	return !sharesMachine(store, others) && !partition.hasStore(store)
}

func (p *planner) canReceive(store *Store, partition *Partition, others []*Store, kept reserve) bool {
	return p.hasSpace(store, partition, kept) && isEligible(store, partition, others)
}

// rank orders the candidates for a replica, by its fields in turn.
type rank struct {
	penalty    int
	repairWork int64
	load       float64
}

func (r rank) precedes(other rank) bool {
	return cmp.Or(cmp.Compare(r.penalty, other.penalty), cmp.Compare(r.repairWork, other.repairWork),
		cmp.Compare(r.load, other.load)) < 0
}

// chooseDestination returns a store for a new member of partition beside others, or nil.
func (p *planner) chooseDestination(partition *Partition, others []*Store, kept reserve) *Store {
	var best *Store
	var bestRank rank
	lowestPenalty := p.getLowestRackPenalty(partition, others)
	idealCount, maxIdealCount, isRepair := 0, candidateCount, partition.Bytes > 0 && partition.needsCopy()
	if isRepair {
		maxIdealCount = repairCandidateCount
	}
	for remaining := p.destinations; len(remaining) > 0 && idealCount < maxIdealCount; remaining = remaining[1:] {
		drawn := p.random.IntN(len(remaining))
		remaining[0], remaining[drawn] = remaining[drawn], remaining[0]
		store := remaining[0]
		if !p.canReceive(store, partition, others, kept) {
			continue
		}
		penalty := p.getRackPenalty(partition, others, store.Rack)
		if store.IsUnreliable {
			penalty += unreliablePenalty
		}
		candidate := rank{penalty: penalty, load: p.getLoad(store)}
		if isRepair {
			candidate.repairWork = p.measureRepairWork(store, partition)
		} else if partition.isNew() {
			candidate.load += p.computeOverlap(store, others)
		}
		if best == nil || candidate.precedes(bestRank) {
			best, bestRank = store, candidate
		}
		if penalty == lowestPenalty {
			idealCount++
		}
	}
	return best
}
