package uploads

import (
	"maps"
	"slices"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/model/block"
)

// account is one user's share of one store.
type account struct {
	user  string
	store uint64
}

type charge struct {
	account
	transaction uint64
}

// ledger counts the uploaded bytes of the transactions that are not known to be closed.
type ledger struct {
	mutex          sync.Mutex
	bytesByCharge  map[charge]int64
	bytesByAccount map[account]int64
}

// addBytes takes a negative byteCount to undo an earlier call.
func (l *ledger) addBytes(target charge, byteCount int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// The transaction may have closed since the earlier call.
	byteCount = max(byteCount, -l.bytesByCharge[target])
	addCount(l.bytesByCharge, target, byteCount)
	addCount(l.bytesByAccount, target.account, byteCount)
}

func addCount[Key comparable](counts map[Key]int64, key Key, count int64) {
	if counts[key] += count; counts[key] == 0 {
		delete(counts, key)
	}
}

func (l *ledger) getBytes(target account) int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.bytesByAccount[target]
}

// listTransactions returns the sorted transactions of the selected accounts.
func (l *ledger) listTransactions(isSelected func(account) bool) (transactions []uint64) {
	l.mutex.Lock()
	for entry := range l.bytesByCharge {
		if isSelected(entry.account) {
			transactions = append(transactions, entry.transaction)
		}
	}
	l.mutex.Unlock()
	slices.Sort(transactions)
	return slices.Compact(transactions)
}

func (l *ledger) dropTransactions(sortedTransactions []uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maps.DeleteFunc(l.bytesByCharge, func(entry charge, byteCount int64) bool {
		_, isClosed := slices.BinarySearch(sortedTransactions, entry.transaction)
		if isClosed {
			addCount(l.bytesByAccount, entry.account, -byteCount)
		}
		return isClosed
	})
}

func (l *ledger) sumByLease() map[uint64]int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sums := map[uint64]int64{}
	for entry, byteCount := range l.bytesByCharge {
		sums[uint64(block.TransactionID(entry.transaction).Lease())] += byteCount
	}
	return sums
}
