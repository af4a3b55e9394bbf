package uploads

import (
	"cmp"
	"slices"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// unknownUser has the bytes from before the server's start, until the catalog has named their users.
const unknownUser = ""

// account is one user's share of one store.
type account struct {
	user  string
	store uint64
}

type charge struct {
	account
	transaction uint64
	// isAborted means that the transaction has closed without a commit, and that no sweep has freed its bytes yet.
	isAborted bool
}

func (c charge) getLease() uint64 { return uint64(block.TransactionID(c.transaction).Lease()) }

// ledger counts the uploaded bytes of the transactions that are not known to be committed or swept.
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
	l.updateCounts(target, max(byteCount, -l.bytesByCharge[target]))
}

// updateCounts requires the mutex.
func (l *ledger) updateCounts(target charge, byteCount int64) {
	addCount(l.bytesByCharge, target, byteCount)
	addCount(l.bytesByAccount, target.account, byteCount)
}

func addCount[Key comparable](counts map[Key]int64, key Key, count int64) {
	if counts[key] += count; counts[key] == 0 {
		delete(counts, key)
	}
}

// getBytes includes the bytes of unknownUser.
func (l *ledger) getBytes(target account) int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.bytesByAccount[target] + l.bytesByAccount[account{unknownUser, target.store}]
}

// computeDiscount returns the aborted bytes that do not count against a put of size bytes, so that a user whose large
// upload has failed at the limit can still save small files.
func (l *ledger) computeDiscount(put charge, size int64) (byteCount int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.bytesByCharge[put]+size > smallTransactionSize {
		return 0
	}
	for entry, entryBytes := range l.bytesByCharge {
		if entry.isAborted && entry.account == put.account {
			byteCount += entryBytes / 2
		}
	}
	return byteCount
}

// listTransactions returns the sorted open transactions.
func (l *ledger) listTransactions() (transactions []uint64) {
	l.mutex.Lock()
	for entry := range l.bytesByCharge {
		if !entry.isAborted {
			transactions = append(transactions, entry.transaction)
		}
	}
	l.mutex.Unlock()
	slices.Sort(transactions)
	return slices.Compact(transactions)
}

// applyAnswer drops the committed transactions, marks the aborted ones, and moves the bytes of unknownUser to the users
// of their leases.
func (l *ledger) applyAnswer(closed *protocol.TransactionList) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for entry, byteCount := range l.bytesByCharge {
		if entry.isAborted {
			continue
		}
		next := entry
		next.user = cmp.Or(entry.user, closed.UsersByLease[entry.getLease()])
		_, next.isAborted = slices.BinarySearch(closed.AbortedTransactions, entry.transaction)
		if _, isClosed := slices.BinarySearch(closed.Transactions, entry.transaction); isClosed && !next.isAborted {
			l.updateCounts(entry, -byteCount)
		} else if next != entry {
			l.updateCounts(entry, -byteCount)
			l.updateCounts(next, byteCount)
		}
	}
}

// dropSweptCharges drops the aborted transactions of store that are in swept.
func (l *ledger) dropSweptCharges(store uint64, swept frontier.Set) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for entry, byteCount := range l.bytesByCharge {
		if entry.isAborted && entry.store == store && swept.Contains(block.TransactionID(entry.transaction)) {
			l.updateCounts(entry, -byteCount)
		}
	}
}

func (l *ledger) sumByLease() map[uint64]int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sums := map[uint64]int64{}
	for entry, byteCount := range l.bytesByCharge {
		if !entry.isAborted {
			sums[entry.getLease()] += byteCount
		}
	}
	return sums
}
