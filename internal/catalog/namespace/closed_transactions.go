package namespace

import (
	"context"
	"encoding/binary"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/base/lru"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// abandonedCacheSize is the memory for abandonedTransactions, in bytes.
const abandonedCacheSize = 32 << 20

// abandonedTransactions has the latest transactions that renewals on this replica have closed without a commit. A
// lease's row does not tell them from committed ones. Block servers ask within seconds, and keep the answer.
type abandonedTransactions struct {
	mutex   sync.Mutex
	byLease *lru.Cache[block.LeaseID, frontier.Set]
}

// maxAbandonedRangeCount bounds the part of one lease.
const maxAbandonedRangeCount = 1024

func newAbandonedTransactions() *abandonedTransactions {
	return &abandonedTransactions{byLease: lru.New[block.LeaseID, frontier.Set](abandonedCacheSize, nil)}
}

func (a *abandonedTransactions) addRanges(owner block.LeaseID, added []frontier.Range) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	earlier, _ := a.byLease.Get(owner)
	ranges := frontier.NewSet(append(added, earlier.Ranges()...)...).Ranges()
	ranges = ranges[max(0, len(ranges)-maxAbandonedRangeCount):]
	a.byLease.Add(owner, frontier.NewSet(ranges...), binary.Size(ranges))
}

func (a *abandonedTransactions) getSet(owner block.LeaseID) frontier.Set {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	set, _ := a.byLease.Get(owner)
	return set
}

// recordAbandonedTransactions follows a renewal. A client may abandon a transaction that has committed.
func (s *Service) recordAbandonedTransactions(request *protocol.RenewLeaseRequest) error {
	if len(request.AbandonedTransactions) == 0 {
		return nil
	}
	return s.options.Database.ReadLocal(func(reader state.Reader) error {
		var ranges []frontier.Range
		for _, id := range request.AbandonedTransactions {
			if !results.Has(reader, state.NewKey(id)) {
				ranges = append(ranges, frontier.Range{First: block.TransactionID(id), End: block.TransactionID(id + 1)})
			}
		}
		s.abandoned.addRanges(block.LeaseID(request.Lease), ranges)
		return nil
	})
}

func (s *Service) listClosedTransactions(
	ctx context.Context, request *protocol.TransactionList,
) (*protocol.TransactionList, error) {
	return state.Query(ctx, s.options.Database, func(reader state.Reader) (*protocol.TransactionList, error) {
		response := &protocol.TransactionList{UsersByLease: map[uint64]string{}}
		var ownerID block.LeaseID
		var owner *lease
		var closed, closedWhileLive, abandoned frontier.Set
		for _, id := range request.Transactions {
			transaction := block.TransactionID(id)
			if transaction.Lease() != ownerID {
				ownerID = transaction.Lease()
				closed, abandoned = loadClosedSet(reader, ownerID), s.abandoned.getSet(ownerID)
				if owner = loadLease(reader, ownerID); owner != nil {
					closedWhileLive = decodeClosedSet(owner.Lease)
				}
			}
			isUncommitted := owner != nil && (!closedWhileLive.Contains(transaction) || abandoned.Contains(transaction))
			if isUncommitted {
				response.UsersByLease[uint64(ownerID)] = owner.User
			}
			if closed.Contains(transaction) {
				response.Transactions = append(response.Transactions, id)
				if isUncommitted {
					response.AbortedTransactions = append(response.AbortedTransactions, id)
				}
			}
		}
		return response, nil
	})
}
