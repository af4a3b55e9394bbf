package policy

import (
	"cmp"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// Partition counts, in percent of Cluster.ReplicasPerStore.
const (
	// minPercent triggers the creation of partitions. Until then, an added store is filled by moves alone, and
	// so receives its share of the existing data.
	minPercent = 75
	// maxPercent bounds the partitions that are created to keep the cluster writable, unless none is.
	maxPercent = 150
)

// maxSizeFactor is relative to the mean size of a partition in a full cluster.
const maxSizeFactor = 1.4

// minWritableReplicasPerStore is what must be writable now, and also after the loss of any one rack.
const minWritableReplicasPerStore = 2

func (c *Cluster) scaleReplicasPerStore(percent int) int {
	return cmp.Or(c.ReplicasPerStore, ReplicasPerStore) * percent / 100
}

// computeMaxPartitionBytes returns the size from which a partition yields its uploads to others. Without that limit,
// the few partitions on the new stores of a full cluster would grow until no store had space to repair them.
func (c *Cluster) computeMaxPartitionBytes() int64 {
	return int64(c.computeMeanCapacity() * maxSizeFactor / float64(c.scaleReplicasPerStore(100)))
}

func countPartitions(storeCount, replicasPerStore int) int {
	return (storeCount*replicasPerStore + block.ReplicaCount - 1) / block.ReplicaCount
}

// countRequiredWritable returns how many partitions must be writable on storeCount stores. More than there are sets of
// three stores would add no route for an upload.
func countRequiredWritable(storeCount int) int {
	return min(countPartitions(storeCount, minWritableReplicasPerStore), storeCount*(storeCount-1)*(storeCount-2)/6)
}

// IsBootstrapping reports whether most of a new cluster's partitions are yet to be created, in the map or on their
// stores.
func (c *Cluster) IsBootstrapping() bool {
	lacksPartitions := len(c.Partitions) <= countPartitions(len(c.Stores), minWritableReplicasPerStore)
	lacksReplicas := false
	for index := range c.Partitions {
		partition := &c.Partitions[index]
		if partition.BlockCount > 0 {
			return c.IsGrowing && lacksPartitions
		}
		lacksReplicas = lacksReplicas || !slices.ContainsFunc(partition.Members, func(m Member) bool { return m.AcceptsPuts })
	}
	return lacksPartitions || lacksReplicas
}

func (p *planner) planCreations() {
	existingCount, storeCount := len(p.Partitions), len(p.destinations)
	switch {
	case p.IsGrowing:
		// Creating the other partitions once the servers have registered spreads them over all without any move. With two
		// for each store, the first three servers would share them, and so be the only sources in each other's repair.
		p.createPartitions(countPartitions(storeCount, 1)-existingCount, &Partition{}, 0)
	case existingCount < countPartitions(storeCount, p.scaleReplicasPerStore(minPercent)):
		p.createPartitions(countPartitions(storeCount, p.scaleReplicasPerStore(100))-existingCount, &Partition{}, 0)
	case len(p.plan.Replacements) == 0:
		p.keepWritableWithout("")
		if len(p.racks) > 1 && len(p.racks) <= block.ReplicaCount {
			for _, rack := range p.racks {
				p.keepWritableWithout(rack)
			}
		}
	}
}

// keepWritableWithout creates partitions if too few would be writable without excludedRack, which may be empty.
func (p *planner) keepWritableWithout(excludedRack string) {
	isUsable := func(store *Store) bool {
		return store.Liveness == Up && !store.IsInMaintenance && store.FreeBytes >= p.MinFreeBytes &&
			(excludedRack == "" || store.Rack != excludedRack)
	}
	deficit := countRequiredWritable(countFunc(p.destinations, isUsable))
	maxBytes := p.computeMaxPartitionBytes()
	defer clear(p.growthBytes)
	hasWritablePartition := false
	for index := 0; index < len(p.Partitions) && deficit > 0; index++ {
		partition := &p.Partitions[index]
		if partition.findColocatedStore() != nil ||
			countFunc(partition.Members, func(member Member) bool { return isUsable(member.Store) }) < block.ReplicaCount {
			continue
		}
		hasWritablePartition = true
		if excludedRack == "" && len(p.racks) > 1 && partition.IsStandby() {
			continue // FindWritable omits it while any other partition is writable.
		}
		if partition.Bytes <= maxBytes {
			deficit--
			for _, member := range partition.Members {
				p.growthBytes[member.Store.Index] += maxBytes
			}
		}
	}
	allowance := p.countCreatablePartitions() - len(p.plan.Creations)
	if excludedRack == "" && !hasWritablePartition {
		allowance = deficit
	}
	p.createPartitions(min(deficit, allowance), &Partition{ExcludedRack: excludedRack}, maxBytes)
}

// CanCreatePartition reports whether three machines have space.
func (c *Cluster) CanCreatePartition() bool {
	machines := map[string]bool{}
	for _, store := range c.Stores {
		if c.isDestination(store) {
			machines[store.Machine] = true
		}
	}
	return len(machines) >= block.ReplicaCount
}

func (c *Cluster) isDestination(store *Store) bool {
	return store.isInService() && store.FreeBytes >= c.MinFreeBytes
}

func (c *Cluster) countCreatablePartitions() int {
	return countPartitions(len(c.Stores), c.scaleReplicasPerStore(maxPercent)) - len(c.Partitions)
}

// createPartitions plans up to count partitions, placed like partition. It stops without three suitable machines.
// Each is expected to receive growthBytes of uploads.
func (p *planner) createPartitions(count int, partition *Partition, growthBytes int64) {
	excludedRack := partition.ExcludedRack
	for range count {
		members := make([]*Store, 0, block.ReplicaCount)
		for range block.ReplicaCount {
			store := p.chooseDestination(partition, members, reserve{})
			if store == nil || excludedRack != "" && store.Rack == excludedRack {
				return
			}
			members = append(members, store)
		}
		creation := Creation{ExcludedRack: excludedRack}
		for index, store := range members {
			creation.Members[index] = store.ID
			p.allocate(partition, store, true)
			p.growthBytes[store.Index] += growthBytes
			allocated := &p.allocations[store.Index]
			allocated.newPeers = append(append(allocated.newPeers, members[:index]...), members[index+1:]...)
		}
		p.plan.Creations = append(p.plan.Creations, creation)
	}
}

// isNew reports whether p is the template of createPartitions.
func (p *Partition) isNew() bool { return p.ID == 0 }

// computeOverlap returns the load of one empty partition for each that store already shares with one of others. Load
// alone would choose the same three stores repeatedly, and a repair would then have few disks to read from.
func (p *planner) computeOverlap(store *Store, others []*Store) float64 {
	sharedCount := 0
	for _, other := range others {
		allocated := &p.allocations[other.Index]
		sharedCount += countFunc(allocated.newPeers, func(peer *Store) bool { return peer == store }) +
			countFunc(allocated.partitions, func(partition *Partition) bool { return partition.hasStore(store) })
	}
	return float64(sharedCount) * p.emptyWeight / store.getCapacity()
}
