package store

import "github.com/timbrel-animation/cowstore/internal/model/block"

// transactionBounds proves that a key has no row in a replica, without an index lookup. A lease uses its transactions
// in ascending order, so this succeeds for most puts. Leases that share a slot only cause lookups.
type transactionBounds struct {
	// initial is at least the transaction of every row that existed when the store was opened.
	initial block.TransactionID
	// Each slot is at least the transaction of every later row whose lease maps to it.
	slots [1024]block.TransactionID
}

func (b *transactionBounds) findSlot(key block.Key) *block.TransactionID {
	return &b.slots[uint64(key.Transaction.Lease())%uint64(len(b.slots))]
}

func (b *transactionBounds) includeKey(key block.Key) {
	slot := b.findSlot(key)
	*slot = max(*slot, key.Transaction)
}

func (b *transactionBounds) excludesKey(key block.Key) bool {
	return key.Transaction > max(b.initial, *b.findSlot(key))
}
