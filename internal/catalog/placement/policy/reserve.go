package policy

import (
	"math/rand/v2"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

const (
	// UploadReservePercent is the share of the capacity that drains, rebalancing and third copies leave to uploads.
	UploadReservePercent = 3
	// maxOutageReserve bounds the result of computeOutageReserve.
	maxOutageReserve = 0.15
)

// computeOutageReserve returns the fraction of the capacity that third copies for servers that are down leave to
// uploads. It is two thirds of what would be free with all stores up, so those copies do not change it.
func (c *Cluster) computeOutageReserve() float64 {
	var usedBytes float64
	for index := range c.Partitions {
		usedBytes += block.ReplicaCount * float64(c.Partitions[index].Bytes)
	}
	fill := usedBytes / max(c.computeMeanCapacity()*float64(len(c.Stores)), 1)
	return min(max((1-fill)*2/3, UploadReservePercent/100.0), maxOutageReserve)
}

// reserve is space that moves leave to uploads. The zero value reserves nothing.
//
// It belongs to the cluster, because a partition is about 3% of a store: a reserve on each store would stop repair in a
// cluster that is 95% full. An upload of uploadBytes needs that much on each of three machines, so it fits if the
// machines' free bytes, each counted up to uploadBytes, add up to three times as much.
type reserve struct {
	uploadBytes int64
	// surplusBytes is that sum, less three times uploadBytes.
	surplusBytes int64
}

// computeLoss returns how much of the reserve a move of byteCount takes from a machine with freeBytes.
func (r *reserve) computeLoss(freeBytes, byteCount int64) int64 {
	return min(freeBytes, r.uploadBytes) - min(freeBytes-byteCount, r.uploadBytes)
}

// permitsMove also permits a move that takes nothing from a reserve that is already short. That is how a new machine
// relieves a full cluster.
func (r *reserve) permitsMove(freeBytes, byteCount int64) bool {
	return r.computeLoss(freeBytes, byteCount) <= max(r.surplusBytes, 0)
}

// initializeReserves requires the allocations of the moves in progress.
func (p *planner) initializeReserves(capacity float64) {
	p.freeBytesByMachine = map[string]int64{}
	for _, store := range p.destinations {
		p.freeBytesByMachine[store.Machine] += max(p.countUnallocatedBytes(store), 0)
	}
	newReserve := func(fraction float64) reserve {
		result := reserve{uploadBytes: int64(fraction * capacity / block.ReplicaCount)}
		result.surplusBytes = -block.ReplicaCount * result.uploadBytes
		for _, freeBytes := range p.freeBytesByMachine {
			result.surplusBytes += min(freeBytes, result.uploadBytes)
		}
		return result
	}
	p.uploadReserve, p.outageReserve = newReserve(UploadReservePercent/100.0), newReserve(p.computeOutageReserve())
}

func (p *planner) countUnallocatedBytes(store *Store) int64 {
	return store.FreeBytes - p.allocations[store.Index].incomingBytes
}

// chargeReserves accounts for a planned copy of byteCount to store.
func (p *planner) chargeReserves(store *Store, byteCount int64) {
	freeBytes := p.freeBytesByMachine[store.Machine]
	byteCount = min(byteCount, freeBytes)
	p.uploadReserve.surplusBytes -= p.uploadReserve.computeLoss(freeBytes, byteCount)
	p.outageReserve.surplusBytes -= p.outageReserve.computeLoss(freeBytes, byteCount)
	p.freeBytesByMachine[store.Machine] -= byteCount
}

// hasSpace reports whether store still accepts uploads after copying partition, and kept stays free.
func (p *planner) hasSpace(store *Store, partition *Partition, kept reserve) bool {
	return p.countUnallocatedBytes(store) >= partition.Bytes+p.MinFreeBytes &&
		kept.permitsMove(p.freeBytesByMachine[store.Machine], partition.Bytes)
}

// MeasureDrainShortfall plans the vacancies and all drains to their end. It returns, by Store.Index, the bytes of the
// partitions that would stay on a draining store for lack of space. One that waits for a server that is down does not
// count.
func MeasureDrainShortfall(cluster *Cluster, source rand.Source) []int64 {
	p, shortfalls := newPlanner(cluster, source), make([]int64, len(cluster.Stores))
	p.planRepairs()
	for index := range p.Partitions {
		partition := &p.Partitions[index]
		for _, member := range partition.Members {
			if !member.Store.IsDraining || !member.isUp() {
				continue
			}
			others := partition.listOtherStores(member.Store)
			isCandidate := func(store *Store) bool {
				return store.isInService() && isEligible(store, partition, others)
			}
			if destination := p.chooseDestination(partition, others, p.uploadReserve); destination != nil {
				p.replace(partition, member.Store, destination, Drain)
			} else if slices.ContainsFunc(p.Stores, isCandidate) {
				shortfalls[member.Store.Index] += max(partition.Bytes, 1)
			}
		}
	}
	return shortfalls
}
