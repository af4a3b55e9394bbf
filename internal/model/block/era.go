package block

import "github.com/timbrel-animation/cowstore/internal/base/errcode"

// An era is the life of a cluster between two restores of its catalog from a backup. A restore does not know which
// numbers were issued after the backup, so it adds one stride for each era to every counter.
const (
	// RevisionStride applies to revisions, inodes and versions. At 6,000 a second, it lasts for 5 years after a backup.
	RevisionStride = 1 << 40
	// CounterStride applies to leases, cycles, generations and map versions.
	CounterStride = 1 << 32
	// MaxEra leaves half of the lease IDs, which have 40 bits, for leases that are issued.
	MaxEra = 127
)

// GetEra returns the era of a catalog revision.
func GetEra(revision uint64) uint64 { return revision / RevisionStride }

// GetCycleEra returns the era of a GC cycle.
func GetCycleEra(cycle uint64) uint64 { return cycle / CounterStride }

// GetTransactionEra returns the era in which the lease of transaction was issued.
func GetTransactionEra(transaction TransactionID) uint64 {
	return uint64(transaction.Lease()) / CounterStride
}

// SkipToNextEra adds whole strides to revision, until its era is after both its own and that of seenRevision.
func SkipToNextEra(revision, seenRevision uint64) (uint64, error) {
	era := GetEra(max(revision, seenRevision)) + 1
	if era > MaxEra {
		return 0, errcode.LimitExceeded.Errorf("this would be restore number %d of the cluster, the limit is %d", era, MaxEra)
	}
	return revision + (era-GetEra(revision))*RevisionStride, nil
}

// IsFirstGeneration reports whether a partition at generation still has the members that it was created with.
func IsFirstGeneration(generation uint64) bool { return generation%CounterStride == 1 }
