// Package block defines the identifiers and pointers of immutable blocks.
package block

import (
	"cmp"
	"fmt"
)

// LeaseID names a lease. It is never 0 and never reused.
type LeaseID uint64

// TransactionsPerLease is the size of the transaction ID range that each lease owns.
const TransactionsPerLease = 1 << 24

// Transactions returns the lease's half-open range of transaction IDs.
func (l LeaseID) Transactions() (first, end TransactionID) {
	first = TransactionID(l) * TransactionsPerLease
	return first, first + TransactionsPerLease
}

// TransactionID names a transaction. It is never reused.
type TransactionID uint64

// Lease returns the lease that owns the transaction.
func (t TransactionID) Lease() LeaseID { return LeaseID(t / TransactionsPerLease) }

// FamilyID names a file created from nothing and every version derived from it (R2). It equals the ID of the
// transaction that created the family; that transaction closes when it commits, so the ID is never reused.
type FamilyID uint64

// PartitionID names a set of blocks that share their three replicas. It is never 0.
type PartitionID uint32

// StoreID names one formatted disk. It is random, so an emptied disk is a new store.
type StoreID uint64

// ID names one content forever (R1).
type ID struct {
	Transaction TransactionID
	Sequence    uint32
	Partition   PartitionID
}

func (id ID) String() string {
	return fmt.Sprintf("%d.%d@%d", id.Transaction, id.Sequence, id.Partition)
}

// Key addresses a block in a store's index.
type Key struct {
	Family FamilyID
	ID
}

// Compare orders keys as the index does: by partition, family, transaction and sequence.
func (k Key) Compare(other Key) int {
	switch {
	case k.Partition != other.Partition:
		return cmp.Compare(k.Partition, other.Partition)
	case k.Family != other.Family:
		return cmp.Compare(k.Family, other.Family)
	case k.Transaction != other.Transaction:
		return cmp.Compare(k.Transaction, other.Transaction)
	}
	return cmp.Compare(k.Sequence, other.Sequence)
}

func (k Key) String() string { return fmt.Sprintf("%s of family %d", k.ID, k.Family) }
