package namespace

import (
	"math"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// Outcome is the answer to an attempt. It is zero if the attempt has not been decided and may still commit.
type Outcome struct {
	// Result is final: the attempt has committed, or has not and never will (R7).
	Result *protocol.CommitResult
	// Err means that the attempt cannot be executed now. It says nothing about earlier sends of the attempt.
	Err error
}

func (o Outcome) isUndecided() bool { return o.Result == nil && o.Err == nil }

// GetOutcome returns the answer that a commit with this attempt would get without being executed.
func GetOutcome(reader state.Reader, user string, attempt *protocol.Attempt) Outcome {
	_, outcome := checkAttempt(reader, user, attempt)
	return outcome
}

// checkAttempt is GetOutcome that also returns the lease of an undecided attempt.
func checkAttempt(reader state.Reader, user string, attempt *protocol.Attempt) (*lease, Outcome) {
	transaction := attempt.GetTransaction()
	owner, err := loadOwnLease(reader, user, block.TransactionID(transaction).Lease())
	if err != nil {
		return nil, Outcome{Err: err}
	}
	if isClosed := owner.hasClosed(transaction); isClosed || transaction <= owner.HighestRefusedTransaction {
		cached := results.Get(reader, state.NewKey(transaction))
		switch {
		case cached != nil && attempt.Number == cached.Attempt:
			return nil, Outcome{Result: cached.Result}
		case attempt.Number < cached.GetAttempt():
			return nil, Outcome{Result: newRefusal(errcode.Aborted.Errorf(
				"attempt %d of transaction %d did not commit: the transaction was retried or resolved",
				attempt.Number, transaction))}
		case isClosed:
			return nil, Outcome{Err: protocol.NewResultDroppedError(transaction)}
		}
	}
	if err := owner.checkLive(); err != nil {
		// The transaction was open until the lease ended, so no earlier send has committed.
		return nil, Outcome{Result: newRefusal(err)}
	}
	return owner, Outcome{}
}

// decideAttempt returns the attempt's earlier outcome, or calls execute and logs its result (R7). If execute refuses,
// it leaves no writes. A commit closes the attempt's transaction and additionalTransactions, which have the same lease.
func decideAttempt(
	tx *state.Tx,
	user string,
	attempt *protocol.Attempt,
	additionalTransactions []uint64,
	execute func() *protocol.CommitResult,
) (*protocol.CommitResult, error) {
	return decideEncodedAttempt(tx, user, attempt, additionalTransactions, nil, execute)
}

// decideEncodedAttempt is decideAttempt with the row of results that a success of execute has, or with nil.
func decideEncodedAttempt(
	tx *state.Tx, user string, attempt *protocol.Attempt, additionalTransactions []uint64, encodedRow []byte,
	execute func() *protocol.CommitResult,
) (*protocol.CommitResult, error) {
	owner, outcome := checkAttempt(tx, user, attempt)
	if !outcome.isUndecided() {
		return outcome.Result, outcome.Err
	}
	var result *protocol.CommitResult
	if owner.hasClosed(additionalTransactions...) {
		result = newRefusal(
			errcode.Aborted.Errorf("an additional transaction of transaction %d is already closed", attempt.Transaction))
	} else if err := checkLocks(tx, attempt); err != nil {
		result = newRefusal(err)
	} else {
		result = execute()
	}
	if result.Refusal == nil {
		for _, transaction := range additionalTransactions {
			results.Delete(tx, state.NewKey(transaction))
		}
		owner.closeTransactions(append([]uint64{attempt.Transaction}, additionalTransactions...)...)
	}
	if result.Refusal == nil && encodedRow != nil {
		results.PutEncoded(tx, state.NewKey(attempt.Transaction), encodedRow)
		owner.save(tx)
	} else {
		owner.cacheResult(tx, attempt, result)
	}
	return result, nil
}

// cacheResult stores the result of attempt, and the lease.
func (l *lease) cacheResult(tx *state.Tx, attempt *protocol.Attempt, result *protocol.CommitResult) {
	results.Put(tx, state.NewKey(attempt.Transaction), &catalogpb.Result{Attempt: attempt.Number, Result: result})
	if result.Refusal != nil {
		l.HighestRefusedTransaction = max(l.HighestRefusedTransaction, attempt.Transaction)
	}
	l.save(tx)
}

func applyResolveTransaction(tx *state.Tx, command *catalogpb.ResolveTransaction) (*protocol.CommitResult, error) {
	transaction := command.Transaction
	leaseID := block.TransactionID(transaction).Lease()
	if !isLeaseIssued(tx, leaseID) {
		return nil, errcode.NotFound.Errorf("transaction %d was never issued by this cluster", transaction)
	}
	owner := loadLease(tx, leaseID)
	if owner == nil {
		return nil, protocol.NewResultDroppedError(transaction)
	}
	if err := owner.checkUser(command.Caller.User); err != nil && !command.Caller.Admin {
		return nil, err
	}
	if owner.hasClosed(transaction) {
		if cached := results.Get(tx, state.NewKey(transaction)); cached != nil {
			return cached.Result, nil
		}
		return nil, protocol.NewResultDroppedError(transaction)
	}
	refusal := newRefusal(errcode.Aborted.Errorf("transaction %d did not commit and is closed", transaction))
	if owner.isLive() {
		owner.closeTransactions(transaction)
		// The highest number refuses every attempt that is still in the network.
		owner.cacheResult(tx, &protocol.Attempt{Transaction: transaction, Number: math.MaxUint32}, refusal)
	}
	return refusal, nil
}

func newRefusal(err error) *protocol.CommitResult {
	return &protocol.CommitResult{Refusal: protocol.EncodeError(err)}
}
