package session

import (
	"context"
	"errors"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// maxReservedIDCount bounds the IDs that a transaction reserves at once.
const maxReservedIDCount = 4096

// Transaction owns the transaction IDs of one commit. It protects the blocks uploaded under ID until it commits, is
// abandoned or loses its lease. It is not safe for concurrent use.
type Transaction struct {
	ID block.TransactionID
	// LeaseToken authorizes uploads under ID.
	LeaseToken []byte
	// BlockSize is the block size of new families.
	BlockSize int
	// Level is the cluster's feature level at Begin.
	Level feature.Level
	// RequiredLocks must be held when an attempt is applied.
	RequiredLocks []*protocol.LockSet
	// UnlockedNames must not be locked by another lease.
	UnlockedNames []*protocol.DirectoryName

	session       *Session
	lease         *lease
	hasFamily     bool
	additionalIDs []uint64
	// reservedIDs are not in use yet.
	reservedIDs  []uint64
	attemptCount uint32
	isFinished   bool
	// isAborted means that a commit found the transaction closed by ResolveTransaction.
	isAborted bool
}

// Begin starts a transaction. It makes a round trip only if the session has no valid lease.
func (s *Session) Begin(ctx context.Context) (transaction *Transaction, err error) {
	err = s.useLease(ctx, func(held *lease) {
		held.transactionCount++
		transaction = &Transaction{
			ID: held.allocateTransaction(), LeaseToken: held.token, BlockSize: s.settings.BlockSize, Level: s.level,
			session: s, lease: held,
		}
	})
	return transaction, err
}

// AllocateFamily returns the ID of a new family (R2): first the transaction's own ID, then further IDs of its lease,
// which close together with it.
func (t *Transaction) AllocateFamily() (block.FamilyID, error) {
	if !t.hasFamily {
		t.hasFamily = true
		return block.FamilyID(t.ID), nil
	}
	id, err := t.AddTransaction()
	return block.FamilyID(id), err
}

// AddTransaction returns a further ID of the lease, which closes together with t. It reserves runs of doubling length,
// because the catalog limits the ranges that the IDs of concurrent transactions leave open.
func (t *Transaction) AddTransaction() (block.TransactionID, error) {
	t.session.mutex.Lock()
	defer t.session.mutex.Unlock()
	if len(t.reservedIDs) == 0 {
		runLength := min(max(len(t.additionalIDs), 1), maxReservedIDCount)
		for len(t.reservedIDs) < runLength && t.lease.nextTransaction.Lease() == t.lease.id {
			t.reservedIDs = append(t.reservedIDs, uint64(t.lease.allocateTransaction()))
		}
	}
	if len(t.reservedIDs) == 0 {
		return 0, errcode.LimitExceeded.Errorf(
			"lease %d has no ID left for transaction %d: write the file in a new transaction", t.lease.id, t.ID)
	}
	id := t.reservedIDs[0]
	t.reservedIDs, t.additionalIDs = t.reservedIDs[1:], append(t.additionalIDs, id)
	return block.TransactionID(id), nil
}

// AbandonTransaction gives up the blocks of id, a result of AddTransaction, with the next renewal.
func (t *Transaction) AbandonTransaction(id block.TransactionID) {
	t.session.mutex.Lock()
	defer t.session.mutex.Unlock()
	// The request of an earlier attempt may still refer to the slice.
	index := slices.Index(t.additionalIDs, uint64(id))
	t.additionalIDs = slices.Concat(t.additionalIDs[:index], t.additionalIDs[index+1:])
	t.reportClosed(&t.lease.abandoned, uint64(id))
}

// SendFunc completes and sends a request that has only its attempt and transactions. It returns errcode.OutcomeUnknown
// if the attempt may still take effect; any other error is a refusal. If it does not send AdditionalTransactions, it
// clears them.
type SendFunc func(*protocol.CommitRequest) (*protocol.CommitResult, error)

// SubmitAttempt calls send with the transaction's next attempt, and records the outcome (R7). The committed versions
// are protected until send returns, so send may pin them.
//
// After a refusal the transaction stays open. After an unknown outcome the session resolves it in the background.
func (t *Transaction) SubmitAttempt(send SendFunc) (*protocol.CommitResult, error) {
	t.attemptCount++
	t.session.mutex.Lock()
	inFlight := t.lease.startCall()
	t.session.mutex.Unlock()

	request := &protocol.CommitRequest{
		Attempt:                &protocol.Attempt{Transaction: uint64(t.ID), Number: t.attemptCount, Locks: t.RequiredLocks},
		AdditionalTransactions: t.additionalIDs,
		UnlockedNames:          t.UnlockedNames,
	}
	result, err := send(request)

	t.session.mutex.Lock()
	defer t.session.mutex.Unlock()
	inFlight.end()
	switch {
	case errors.Is(err, errcode.OutcomeUnknown):
		// Reporting the transaction as received or abandoned would drop the result that its owner has yet to ask for.
		t.finish()
		t.session.options.Scheduler.Go(t.resolveOutcome)
	case errors.Is(err, errcode.LeaseExpired), errors.Is(result.GetRefusal().Decode(), errcode.LeaseExpired):
		t.lease.isSuspect = true
		t.session.renewEarly.Notify()
	case errors.Is(err, errcode.Aborted), errors.Is(result.GetRefusal().Decode(), errcode.Aborted):
		t.isAborted = true
	case err == nil && result.Refusal == nil:
		t.finish()
		t.reportClosed(&t.lease.received, uint64(t.ID))
		if len(request.AdditionalTransactions) == 0 {
			t.abandonAdditionalIDs()
		}
	}
	return result, err
}

// Abandon gives up the transaction's blocks with the next renewal.
// It has no effect after a commit or an unknown outcome.
func (t *Transaction) Abandon() {
	if t.isFinished {
		return
	}
	t.session.mutex.Lock()
	defer t.session.mutex.Unlock()
	t.finish()
	t.reportClosed(&t.lease.abandoned, uint64(t.ID))
	t.abandonAdditionalIDs()
}

func (t *Transaction) abandonAdditionalIDs() {
	for _, id := range t.additionalIDs {
		t.reportClosed(&t.lease.abandoned, id)
	}
}

func (t *Transaction) finish() {
	t.isFinished = true
	t.lease.transactionCount--
	for _, id := range t.reservedIDs {
		t.reportClosed(&t.lease.abandoned, id)
	}
}

// reportClosed appends id to one of the lease's queues for the next renewal.
func (t *Transaction) reportClosed(queue *[]uint64, id uint64) {
	*queue = append(*queue, id)
	if len(t.lease.received)+len(t.lease.abandoned) == earlyRenewalCount {
		t.session.renewEarly.Notify()
	}
}

// resolveOutcome makes an unknown outcome final, so that a long-lived lease does not protect the blocks of a commit
// that never arrived. The result stays cached in the catalog.
func (t *Transaction) resolveOutcome() {
	s := t.session
	request := &protocol.ResolveTransactionRequest{Transaction: uint64(t.ID)}
	for s.ctx.Err() == nil && !t.hasLeaseEnded() {
		_, err := catalogclient.Call(s.ctx, s.options.Catalog, protocol.ResolveTransaction, request)
		if err == nil || protocol.IsResultDropped(err) {
			s.mutex.Lock()
			t.abandonAdditionalIDs()
			s.mutex.Unlock()
			return
		}
		s.waitBeforeRetry()
	}
}

// CheckLease returns errcode.LeaseExpired if the lease has ended, first renewing it if it may have.
func (t *Transaction) CheckLease(ctx context.Context) error {
	if err := t.session.useLease(ctx, func(*lease) {}); err != nil || !t.hasLeaseEnded() {
		return err
	}
	return t.newExpiryError()
}

func (t *Transaction) newExpiryError() error {
	return errcode.LeaseExpired.Errorf("lease %d of transaction %d has ended", t.lease.id, t.ID)
}

// mayBeClosed reports whether the transaction may have stopped protecting its blocks,
// which can happen under a live lease.
func (t *Transaction) mayBeClosed() bool {
	t.session.mutex.Lock()
	defer t.session.mutex.Unlock()
	return t.lease.hasEnded || t.isFinished || t.isAborted
}

func (t *Transaction) hasLeaseEnded() bool {
	t.session.mutex.Lock()
	defer t.session.mutex.Unlock()
	return t.lease.hasEnded
}
