package policy

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
)

const (
	maxSampleSize = 256
	// samplesPerPartition lets a small cluster express weights by repetition.
	samplesPerPartition = 4
	// A store is slow if its puts take longer than minSlowLatency and slowLatencyFactor times the median store's.
	minSlowLatency    = 25 * time.Millisecond
	slowLatencyFactor = 3
	// minSlowShare keeps the partitions of slow stores in use, in case the others fail.
	minSlowShare = 0.05
	// A store with a replica that lacks minFillingCount blocks keeps fillingShare of its uploads.
	minFillingCount, fillingShare = 16, 0.1
	// oversizedShare keeps a partition that exceeds computeMaxPartitionBytes writable, in case no other is.
	oversizedShare = 1e-6
	// A partition's weight halves for each halvingFill by which its members together exceed the cluster's fill, and
	// doubles likewise, so uploads correct an imbalance before it needs a move.
	// The bounds keep the traffic spread over all stores.
	halvingFill                  = 0.015
	minCorrection, maxCorrection = 0.25, 2
	// Once exhaustedPercent of the stores are full, uploads need three machines with minFreePercent free on a store.
	exhaustedPercent, minFreePercent = 75, 2
)

// Writable is the set of partitions that accept uploads, weighted by free space. It is immutable.
type Writable struct {
	partitions        []block.PartitionID
	cumulativeWeights []float64
	// IsStandby means that only standby partitions accept uploads.
	IsStandby bool
	// NeedsMaintainedStores means that only partitions with a member in maintenance accept uploads.
	NeedsMaintainedStores bool
}

// ListPartitions returns the writable partitions. The caller must not modify them.
func (w Writable) ListPartitions() []block.PartitionID { return w.partitions }

// FindWritable returns the writable partitions. If there is none, it returns errcode.NoSpace or errcode.Unavailable.
// A store of Unknown liveness counts as writable, so that a change of leader interrupts no upload.
func FindWritable(cluster *Cluster) (Writable, error) {
	if err := checkExhaustion(cluster); err != nil {
		return Writable{}, err
	}
	shares := computeFreeShares(cluster)
	reduceSlowShares(cluster, shares)
	reduceFillingShares(cluster, shares)
	preferredShares := slices.Clone(shares)
	for index, store := range cluster.Stores {
		if store.IsInMaintenance {
			preferredShares[index] = 0
		}
	}
	for preference, shares := range [][]float64{preferredShares, shares} {
		for _, isStandby := range []bool{false, true} {
			if writable := collectWritable(cluster, shares, isStandby); len(writable.partitions) > 0 {
				writable.NeedsMaintainedStores = preference > 0
				return writable, nil
			}
		}
	}
	return Writable{}, explainUnwritable(cluster)
}

// checkExhaustion returns errcode.NoSpace if only the remainders of a few stores are free. Every client would send its
// puts to those, which would make their hosts unresponsive for reads and marks too.
func checkExhaustion(cluster *Cluster) error {
	machinesWithSpace, fullCount, runningCount := map[string]bool{}, 0, 0
	for _, store := range cluster.Stores {
		switch {
		case store.Liveness == Down:
			continue
		case store.Liveness == Up && store.FreeBytes < cluster.MinFreeBytes:
			fullCount++
		case store.Liveness == Unknown || 100*float64(store.FreeBytes) >= minFreePercent*store.getCapacity():
			machinesWithSpace[store.Machine] = true
		}
		runningCount++
	}
	// With fewer stores that are not full, explainUnwritable has the cause.
	if runningCount-fullCount < block.ReplicaCount || 100*fullCount < exhaustedPercent*runningCount ||
		len(machinesWithSpace) >= block.ReplicaCount {
		return nil
	}
	return newNoSpaceError(fullCount, len(cluster.Stores))
}

func newNoSpaceError(fullCount, storeCount int) error {
	return errcode.NoSpace.Errorf("no space: %d of %d stores are full: delete files or add block servers",
		fullCount, storeCount)
}

// IsStandby reports whether the partition has all its members in one rack, to be writable without the only other rack.
// It takes uploads only if no other partition can: a large file with a few blocks in it is unreadable without
// that one rack.
func (p *Partition) IsStandby() bool {
	return p.ExcludedRack != "" &&
		!slices.ContainsFunc(p.Members, func(member Member) bool { return member.Store.Rack != p.Members[0].Store.Rack })
}

func collectWritable(cluster *Cluster, shares []float64, isStandby bool) Writable {
	writable := Writable{IsStandby: isStandby}
	var totalWeight float64
	fill, maxBytes := cluster.ComputeFill(), cluster.computeMaxPartitionBytes()
	for index := range cluster.Partitions {
		partition := &cluster.Partitions[index]
		if weight := computeWriteWeight(partition, shares); weight > 0 && partition.IsStandby() == isStandby {
			if partition.Bytes > maxBytes {
				weight *= oversizedShare
			}
			totalWeight += weight * computeCorrection(partition, fill)
			writable.partitions = append(writable.partitions, partition.ID)
			writable.cumulativeWeights = append(writable.cumulativeWeights, totalWeight)
		}
	}
	return writable
}

// computeFreeShares returns each store's free bytes per partition, or 0 if it takes no upload.
func computeFreeShares(cluster *Cluster) []float64 {
	partitionCounts := make([]int, len(cluster.Stores))
	for index := range cluster.Partitions {
		for _, member := range cluster.Partitions[index].Members {
			partitionCounts[member.Store.Index]++
		}
	}
	shares := make([]float64, len(cluster.Stores))
	highestShare := 1.0
	for index, store := range cluster.Stores {
		if store.Liveness == Up && store.FreeBytes >= cluster.MinFreeBytes {
			shares[index] = float64(store.FreeBytes) / float64(max(partitionCounts[index], 1))
			highestShare = max(highestShare, shares[index])
		}
	}
	for index, store := range cluster.Stores {
		if store.Liveness == Unknown {
			shares[index] = highestShare
		}
	}
	return shares
}

// reduceSlowShares steers uploads away from slow stores. A busy client avoids them by itself, but each of thousands of
// quiet ones would have to wait for every slow store once.
func reduceSlowShares(cluster *Cluster, shares []float64) {
	limit := max(minSlowLatency, slowLatencyFactor*cluster.ComputeMedianPutLatency())
	for index, store := range cluster.Stores {
		if store.PutLatency > limit {
			shares[index] *= max(minSlowShare, float64(limit)/float64(store.PutLatency))
		}
	}
}

// reduceFillingShares leaves the time of the disks that repair is filling to repair.
func reduceFillingShares(cluster *Cluster, shares []float64) {
	isFilling := map[int]bool{}
	for index := range cluster.Partitions {
		for _, member := range cluster.Partitions[index].Members {
			if !member.IsComplete && member.MissingCount >= minFillingCount {
				isFilling[member.Store.Index] = true
			}
		}
	}
	for index := range isFilling {
		shares[index] *= fillingShare
	}
}

// ComputeMedianPutLatency returns 0 for a cluster without stores.
func (c *Cluster) ComputeMedianPutLatency() time.Duration {
	latencies := make([]time.Duration, max(len(c.Stores), 1))
	for index, store := range c.Stores {
		latencies[index] = store.PutLatency
	}
	slices.Sort(latencies)
	return latencies[len(latencies)/2]
}

func computeWriteWeight(partition *Partition, shares []float64) float64 {
	if len(partition.Members) < block.ReplicaCount || partition.findColocatedStore() != nil {
		return 0
	}
	weight := math.MaxFloat64
	for _, member := range partition.Members {
		if member.isUp() && !member.AcceptsPuts {
			return 0
		}
		weight = min(weight, shares[member.Store.Index])
	}
	return weight
}

func computeCorrection(partition *Partition, clusterFill float64) float64 {
	var excess float64
	for _, member := range partition.Members {
		excess += float64(member.Store.UsedBytes)/member.Store.getCapacity() - clusterFill
	}
	return min(max(math.Exp2(-excess/halvingFill), minCorrection), maxCorrection)
}

func explainUnwritable(cluster *Cluster) error {
	upMachines, fullCount := map[string]bool{}, 0
	for _, store := range cluster.Stores {
		if store.Liveness == Up {
			upMachines[store.Machine] = true
			if store.FreeBytes < cluster.MinFreeBytes {
				fullCount++
			}
		}
	}
	switch {
	case len(upMachines) < block.ReplicaCount:
		return errcode.Unavailable.Errorf(
			"uploads need block servers on %d machines, and %d are up: start or add block servers",
			block.ReplicaCount, len(upMachines))
	case fullCount > 0 && !cluster.CanCreatePartition():
		return newNoSpaceError(fullCount, len(cluster.Stores))
	}
	return errcode.Unavailable.Errorf("no partition has %d members that are up and have read the cluster map yet",
		block.ReplicaCount)
}

// Sample returns up to 256 partitions, each repeated in proportion to its weight. Evenly spaced points with
// one random offset cover a small cluster more evenly than independent draws.
func (w Writable) Sample(source rand.Source) []block.PartitionID {
	sample := make([]block.PartitionID, min(maxSampleSize, samplesPerPartition*len(w.partitions)))
	offset := rand.New(source).Float64()
	last := len(w.partitions) - 1
	for position := range sample {
		point := (float64(position) + offset) / float64(len(sample)) * w.cumulativeWeights[last]
		index, _ := slices.BinarySearch(w.cumulativeWeights[:last], point)
		sample[position] = w.partitions[index]
	}
	return sample
}
