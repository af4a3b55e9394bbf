package block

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

// IsFirstGeneration reports whether a partition at generation still has the members that it was created with.
func IsFirstGeneration(generation uint64) bool { return generation%CounterStride == 1 }
