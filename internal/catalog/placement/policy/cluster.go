// Package policy decides where partitions are placed. Its functions are pure: they read a Cluster and a random source,
// and return decisions. They affect balance and repair time only; the commands and sync keep the data safe.
package policy

import (
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// Liveness is what the leader knows about a block server.
type Liveness uint8

// The values of Liveness.
const (
	Up Liveness = iota
	// Unknown means that the leader has not been listening for long enough to expect a heartbeat.
	Unknown
	Down
)

// Cluster is the cluster map together with the latest heartbeats.
type Cluster struct {
	Stores     []*Store
	Partitions []Partition
	// ReplicasPerStore overrides the constant of that name if nonzero. It is then at least 4.
	ReplicasPerStore int
	// RepairDelay is the repair_delay setting.
	RepairDelay time.Duration
	// MinFreeBytes is the free space below which a store is full.
	MinFreeBytes int64
	// IsGrowing means that a store has just been added, so that more are likely to follow.
	IsGrowing bool
	// Fluctuation is the range of ComputeFill over the last GC cycles.
	Fluctuation float64
	// IsPaused means that no planned move begins.
	IsPaused bool
}

// ComputeFill returns the fraction of the stores' total capacity that is in use.
func (c *Cluster) ComputeFill() float64 {
	var usedBytes, capacity float64
	for _, store := range c.Stores {
		usedBytes, capacity = usedBytes+float64(store.UsedBytes), capacity+store.getCapacity()
	}
	return usedBytes / max(capacity, 1)
}

// computeMeanCapacity omits the stores that are not up, whose capacity a new leader does not know.
func (c *Cluster) computeMeanCapacity() float64 {
	var capacity, storeCount float64
	for _, store := range c.Stores {
		if store.Liveness == Up {
			capacity, storeCount = capacity+store.getCapacity(), storeCount+1
		}
	}
	return capacity / max(storeCount, 1)
}

// HasUnknownLiveness reports whether the leader still expects the first heartbeat of a store.
func (c *Cluster) HasUnknownLiveness() bool {
	return slices.ContainsFunc(c.Stores, func(store *Store) bool { return store.Liveness == Unknown })
}

// Store is a registered store.
type Store struct {
	// Index is the store's position in Cluster.Stores.
	Index         int
	ID            block.StoreID
	Machine, Rack string
	Liveness      Liveness
	Downtime      time.Duration
	IsDraining    bool
	// IsInMaintenance means that the server is about to stop, or is expected to return.
	IsInMaintenance bool
	// EarlierDowntime is the part of earlier outages that counts towards repair_delay.
	EarlierDowntime time.Duration
	// IsUnreliable means that the server keeps going down, or accepts no connections. It is the last choice for a replica.
	IsUnreliable bool
	// UsedBytes and FreeBytes are 0 before the first heartbeat.
	UsedBytes, FreeBytes int64
	// RecentMove is the direction of the store's last rebalancing move, or 0.
	RecentMove Direction
	// PutLatency is the recent mean, or near 0 if the store has had no puts.
	PutLatency time.Duration
}

// isInService reports whether the store is up, and is expected to stay so with its partitions.
func (s *Store) isInService() bool { return s.Liveness == Up && !s.IsDraining && !s.IsInMaintenance }

// Direction tells whether a store sent or received a partition.
type Direction uint8

// The values of Direction.
const (
	Outgoing Direction = iota + 1
	Incoming
)

// Member is a member of a partition.
type Member struct {
	Store       *Store
	AcceptsPuts bool
	// IsCurrent means that the member has a row for every acknowledged block, so that MissingCount is meaningful.
	IsCurrent bool
	// IsComplete means that the member has synced in this generation and copied every block that has a source.
	IsComplete   bool
	MissingCount int64
	// Bytes is the size of the member's copy, or 0 if it has never synced or lacks a block.
	Bytes int64
}

// FormerMember is a store that may hold a copy of a partition of which it is not a member.
type FormerMember struct {
	Store *Store
	// Substitute is the member that replaced the store while it was down, or 0.
	Substitute block.StoreID
	// IsComplete means that the store has every block that its successor lacks.
	IsComplete bool
	IsReleased bool
	// IsStalled means that it has sent all that it can, and is kept for an unreadable block.
	IsStalled bool
}

// Partition is one entry of the cluster map.
type Partition struct {
	ID block.PartitionID
	// Version is the map version of the entry.
	Version       uint64
	Members       []Member
	FormerMembers []FormerMember
	ExcludedRack  string
	// BlockCount is that of the largest replica, and Bytes is what a new member would copy.
	BlockCount, Bytes int64
}

func (f FormerMember) isReadable() bool { return f.Store.Liveness == Up && !f.IsReleased }

func (m Member) isUp() bool { return m.Store.Liveness == Up }

func (m Member) isStable() bool { return m.isUp() && m.IsComplete }

func (p *Partition) hasStableMembers() bool {
	return countFunc(p.Members, Member.isStable) == block.ReplicaCount
}

// countUpMachines returns the number of distinct machines that have a member that is up.
func (p *Partition) countUpMachines() (count int) {
	for index, member := range p.Members {
		if member.isUp() && !slices.ContainsFunc(p.Members[:index], func(earlier Member) bool {
			return earlier.isUp() && earlier.Store.Machine == member.Store.Machine
		}) {
			count++
		}
	}
	return count
}

// findColocatedStore returns a member that is on the machine of an earlier one, as after a disk was moved, or nil.
func (p *Partition) findColocatedStore() *Store {
	for index, member := range p.Members {
		for _, earlier := range p.Members[:index] {
			if earlier.Store.Machine == member.Store.Machine {
				return member.Store
			}
		}
	}
	return nil
}

// isStable reports whether the partition has three complete members and no move in progress.
func (p *Partition) isStable() bool {
	return p.hasStableMembers() && !slices.ContainsFunc(p.FormerMembers, FormerMember.isReadable)
}

// MeasureUpMembers returns the largest Bytes of the members that are up. Other replicas have missed sweeps, and a move
// would not copy their garbage.
func (p *Partition) MeasureUpMembers() (byteCount int64) {
	for _, member := range p.Members {
		if member.isUp() {
			byteCount = max(byteCount, member.Bytes)
		}
	}
	return byteCount
}

// IsMoving reports whether a former member provides the third copy while its successor is being filled.
func (p *Partition) IsMoving() bool {
	return slices.ContainsFunc(p.FormerMembers, func(former FormerMember) bool {
		return former.IsComplete && former.isReadable()
	})
}

// CountUnderReplicatedBlocks returns an upper bound of the blocks that are on fewer than three machines that are
// up. A member that is absent, down or not current counts as having no block.
func (p *Partition) CountUnderReplicatedBlocks() int64 {
	if p.countUpMachines() < block.ReplicaCount {
		return p.BlockCount
	}
	members := p.Members
	if p.IsMoving() {
		members = members[:len(members)-1]
	}
	var missingCount int64
	for _, member := range members {
		if !member.IsCurrent {
			return p.BlockCount
		}
		missingCount += member.MissingCount
	}
	return min(missingCount, p.BlockCount)
}

// listOtherStores returns the stores of the members other than excluded, which may be nil.
func (p *Partition) listOtherStores(excluded *Store) []*Store {
	stores := make([]*Store, 0, block.ReplicaCount)
	for _, member := range p.Members {
		if member.Store != excluded {
			stores = append(stores, member.Store)
		}
	}
	return stores
}

func (p *Partition) hasStore(store *Store) bool {
	return slices.ContainsFunc(p.Members, func(member Member) bool { return member.Store == store }) ||
		slices.ContainsFunc(p.FormerMembers, func(former FormerMember) bool { return former.Store == store })
}

func countFunc[Element any](elements []Element, matches func(Element) bool) int {
	count := 0
	for _, element := range elements {
		if matches(element) {
			count++
		}
	}
	return count
}
