package namespace

import (
	"fmt"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/frontier"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// endedLeaseRetention is how long the row and the cached results of an ended lease are kept. They protect no block.
// They let a user resolve a commit after the client has exited, or after a workstation has slept overnight.
const endedLeaseRetention = 24 * time.Hour

// leaseClients is keyed by live lease. It is apart from liveLeases, whose rows every commit rewrites.
var leaseClients = state.NewTable[protocol.ClientInfo](143)

// lease is a row of liveLeases or endedLeases. Changes take effect when it is saved.
type lease struct {
	*catalogpb.Lease
	id block.LeaseID
	// closed is the decoded form of Closed if isDecoded.
	closed    frontier.Set
	isDecoded bool
}

func (l *lease) getClosedSet() frontier.Set {
	if !l.isDecoded {
		l.closed, l.isDecoded = decodeClosedSet(l.Lease), true
	}
	return l.closed
}

// loadLease returns nil if the lease was never issued or its row has been deleted.
func loadLease(reader state.Reader, id block.LeaseID) *lease {
	key := state.NewKey(uint64(id))
	row := liveLeases.Get(reader, key)
	if row == nil {
		row = endedLeases.Get(reader, key)
	}
	if row == nil {
		return nil
	}
	return &lease{Lease: row, id: id}
}

// loadOwnLease returns a lease of user, which may have ended.
func loadOwnLease(reader state.Reader, user string, id block.LeaseID) (*lease, error) {
	loaded := loadLease(reader, id)
	if loaded == nil {
		return nil, errcode.LeaseExpired.Errorf("lease %d has expired or was never issued", id)
	}
	return loaded, loaded.checkUser(user)
}

// GetLastLease returns the highest lease that has been issued.
func GetLastLease(reader state.Reader) block.LeaseID { return block.LeaseID(lastLease.Get(reader)) }

func isLeaseIssued(reader state.Reader, id block.LeaseID) bool {
	return id != 0 && uint64(id) <= lastLease.Get(reader)
}

func (l *lease) getKey() state.Key { return state.NewKey(uint64(l.id)) }

func (l *lease) isLive() bool { return l.EndReason == "" }

func (l *lease) checkLive() error {
	if l.isLive() {
		return nil
	}
	return errcode.LeaseExpired.Errorf("lease %d has ended: %s", l.id, l.EndReason)
}

func (l *lease) checkUser(user string) error {
	if l.User == user {
		return nil
	}
	return errcode.PermissionDenied.Errorf("lease %d and its transactions do not belong to user %q", l.id, user)
}

// hasClosed reports whether any of transactions was closed while the lease was live.
func (l *lease) hasClosed(transactions ...uint64) bool {
	if len(transactions) == 0 {
		return false
	}
	closed := l.getClosedSet()
	return slices.ContainsFunc(transactions, func(transaction uint64) bool {
		return closed.Contains(block.TransactionID(transaction))
	})
}

// closeTransactions never fails, because its callers have already committed. A lease whose set outgrows the limit ends
// instead, since every commit rewrites the set.
func (l *lease) closeTransactions(transactions ...uint64) {
	ranges := make([]frontier.Range, 0, 1)
	for _, transaction := range transactions {
		ranges = append(ranges, frontier.Range{
			First: block.TransactionID(transaction), End: block.TransactionID(transaction) + 1,
		})
	}
	closed := l.getClosedSet().Union(ranges...)
	l.closed, l.Closed = closed, closed.Encode()
	err := limits.Check("number of open transactions", len(closed.Ranges())-1, limits.MaxOpenTransactionsPerLease)
	if err != nil {
		l.EndReason = err.Error()
	}
}

// save stores a lease that was live when the command began. If it now has an EndReason, all its transactions close.
func (l *lease) save(tx *state.Tx) {
	if l.isLive() {
		liveLeases.Put(tx, l.getKey(), l.Lease)
		return
	}
	liveLeases.Delete(tx, l.getKey())
	if leaseClients.Has(tx, l.getKey()) {
		leaseClients.Delete(tx, l.getKey())
		refundLease(tx, l.User)
	}
	endedLeases.Put(tx, l.getKey(), l.Lease)
	epoch := GetEpoch(tx)
	if pins.Has(tx, l.getKey()) {
		leaseQueue.push(tx, epoch, uint64(l.id), &catalogpb.Task{Kind: catalogpb.Task_RELEASE_PINS})
	}
	firstTransaction, _ := l.id.Transactions()
	deletion := &catalogpb.Task{Kind: catalogpb.Task_DELETE_LEASE, Key: state.NewKey(uint64(firstTransaction))}
	leaseQueue.push(tx, epoch+GetSettings(tx).CountEpochs(chargeEndedLease(tx, l.User, deletion)), uint64(l.id), deletion)
}

// extend saves the lease with a full lease_ttl. A later change of the setting does not shorten it.
func (l *lease) extend(tx *state.Tx) {
	l.ExpiryEpoch = GetEpoch(tx) + countLeaseEpochs(tx)
	l.save(tx)
}

func (l *lease) newGrant(reader state.Reader) *protocol.LeaseGrant {
	return &protocol.LeaseGrant{
		Lease: uint64(l.id), Epoch: GetEpoch(reader), Settings: GetSettings(reader).Encode(),
		FeatureLevel: state.GetLevel(reader).Encode(),
	}
}

func countLeaseEpochs(reader state.Reader) uint64 {
	current := GetSettings(reader)
	return current.CountEpochs(current.LeaseTTL)
}

func applyOpenLease(tx *state.Tx, caller *catalogpb.Caller) (*protocol.LeaseGrant, error) {
	opened := &lease{
		Lease: &catalogpb.Lease{User: caller.User, ObservedEpoch: GetEpoch(tx)},
		id:    block.LeaseID(lastLease.Increment(tx)),
	}
	opened.extend(tx)
	if state.GetLevel(tx) >= feature.Level2 {
		leaseClients.Put(tx, opened.getKey(), caller.Client)
		if err := chargeLease(tx, caller.User); err != nil {
			return nil, err
		}
	}
	return opened.newGrant(tx), nil
}

func applyReleaseLease(tx *state.Tx, command *catalogpb.ReleaseLease) (*protocol.Empty, error) {
	if released := loadLease(tx, block.LeaseID(command.Lease)); released != nil && released.isLive() {
		if err := released.checkUser(command.Caller.User); err != nil {
			return nil, err
		}
		released.EndReason = "its client released it"
		if state.GetLevel(tx) >= feature.Level2 && command.Administrator != "" {
			released.EndReason = fmt.Sprintf("administrator %q ended it", command.Administrator)
		}
		released.save(tx)
	}
	return &protocol.Empty{}, nil
}

// expireLease ends the lease unless it has been renewed or has already ended.
func expireLease(tx *state.Tx, id block.LeaseID) {
	if expired := loadLease(tx, id); expired != nil && expired.isLive() && expired.ExpiryEpoch < GetEpoch(tx) {
		expired.EndReason = "it expired without a renewal within lease_ttl"
		expired.save(tx)
	}
}

// GetFrontier returns the closed transactions: all those of issued leases, except the open ones of live leases.
// It scans the live leases.
func GetFrontier(reader state.Reader) frontier.Set {
	var ranges []frontier.Range
	next, _ := block.LeaseID(1).Transactions()
	for key, row := range liveLeases.Scan(reader, nil, nil) {
		first, end := block.LeaseID(key.Uint64(0)).Transactions()
		ranges = append(ranges, frontier.Range{First: next, End: first})
		ranges = append(ranges, decodeClosedSet(row).Ranges()...)
		next = end
	}
	_, end := block.LeaseID(lastLease.Get(reader)).Transactions()
	return frontier.NewSet(append(ranges, frontier.Range{First: next, End: end})...)
}

// isTransactionClosed reports whether GetFrontier contains transaction.
func isTransactionClosed(reader state.Reader, transaction block.TransactionID) bool {
	return loadClosedSet(reader, transaction.Lease()).Contains(transaction)
}

// loadClosedSet returns the part of GetFrontier that belongs to one lease.
func loadClosedSet(reader state.Reader, id block.LeaseID) frontier.Set {
	if row := liveLeases.Get(reader, state.NewKey(uint64(id))); row != nil {
		return decodeClosedSet(row)
	}
	if !isLeaseIssued(reader, id) {
		return frontier.Set{}
	}
	first, end := id.Transactions()
	return frontier.NewSet(frontier.Range{First: first, End: end})
}

func decodeClosedSet(row *catalogpb.Lease) frontier.Set {
	closed, err := frontier.Decode(row.Closed)
	if err != nil {
		panic(fmt.Sprintf("decode the closed transactions of a lease of user %q: %v", row.User, err))
	}
	return closed
}
