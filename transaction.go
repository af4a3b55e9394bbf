package cowstore

import (
	"context"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/retry"
	"github.com/timbrel-animation/cowstore/internal/client/admission"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/client/session"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// TransactionID identifies a transaction in the cluster.
type TransactionID uint64

// Transaction collects operations that Commit applies in order, all or none. Nothing is visible before then, not even
// to the transaction's own Edit, Replace and Clone, which read the committed state.
//
// A Transaction is safe for concurrent use. It holds back garbage collection of its blocks until it finishes, so defer
// Abort after Begin, or use Client.Update.
type Transaction struct {
	ctx    context.Context
	client *Client
	upload *blockio.Upload
	// reservation keeps the capacity for which Begin waited, for a Commit that follows soon.
	reservation *admission.Permit
	// initialUploadedBytes is the client's total at Begin.
	initialUploadedBytes uint64

	mutex sync.Mutex
	state transactionState
	// Commit reads the remaining fields without the mutex: they change only in stateOpen.
	lease      *session.Transaction
	operations []operation
	// hasAdditionalUploads means that a file has blocks of another ID, which a merge request cannot close.
	hasAdditionalUploads bool
	// turns is set by WaitForTurn and by the running Commit.
	turns turnState
	// lostRaceCount is the number of attempts in which another writer had changed the path of a clone with Force.
	lostRaceCount int
}

type transactionState uint8

const (
	stateOpen transactionState = iota
	stateCommitting
	// stateAborting means that Abort was called during Commit, and takes effect if that commit is refused.
	stateAborting
	// stateFailed keeps the files of a transaction that can no longer commit, for Adopt.
	stateFailed
	stateFinished
)

// operation has either file or encoded.
type operation struct {
	file    *File
	encoded *protocol.Operation
	// removedFile is the file whose SaveAsDeleted has added encoded.
	removedFile *File
}

func (o operation) getPath() string {
	if o.file != nil {
		return o.file.options.path
	}
	return o.encoded.Path
}

func (o operation) getExpectedVersion() Version {
	if o.file != nil {
		return o.file.options.expectedVersion
	}
	return Version(o.encoded.GetPrecondition().GetVersion())
}

func (o operation) hasOption(kind optionKind) bool { return o.file != nil && o.file.options.has(kind) }

// Begin starts a transaction, normally without a round trip. ctx also governs the reads and writes of its Files.
func (c *Client) Begin(ctx context.Context) (*Transaction, error) {
	ctx = retry.WithOperation(ctx, c.newOperation(ctx))
	if err := c.limiter.WaitForProcessor(ctx); err != nil {
		return nil, err
	}
	reservation, err := c.limiter.Reserve(ctx)
	if err != nil {
		return nil, err
	}
	leased, err := c.session.Begin(ctx)
	if err != nil {
		reservation.Release()
		return nil, err
	}
	upload := c.blocks.NewUpload(leased.ID, leased.LeaseToken)
	upload.Operation = retry.GetOperation(ctx)
	return &Transaction{
		ctx: ctx, client: c, lease: leased, upload: upload, reservation: reservation,
		initialUploadedBytes: c.Statistics().UploadedBytes,
	}, nil
}

// Update runs build in a new transaction and commits it. It aborts the transaction if either fails.
func (c *Client) Update(ctx context.Context, build func(*Transaction) error) (CommitResult, error) {
	transaction, err := c.Begin(ctx)
	if err != nil {
		return CommitResult{}, err
	}
	defer transaction.Abort()
	if err := build(transaction); err != nil {
		return CommitResult{}, err
	}
	return transaction.Commit(ctx)
}

// ID returns the transaction's ID. A program that records it before Commit can learn the outcome after a crash, from
// Client.Resolve.
func (t *Transaction) ID() TransactionID { return TransactionID(t.lease.ID) }

// CheckLease returns ErrLeaseExpired if the transaction's lease has ended. It makes a round trip only if the client has
// been out of contact for the lease_ttl setting.
func (t *Transaction) CheckLease(ctx context.Context) error { return t.lease.CheckLease(ctx) }

// Abort discards the transaction, without a round trip. It does not undo or interrupt a commit, and has no effect on a
// transaction that has finished.
func (t *Transaction) Abort() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch t.state {
	case stateOpen, stateFailed:
		t.finish()
	case stateCommitting:
		t.state = stateAborting
	}
}

// finish releases everything that the transaction holds. The caller holds the mutex.
func (t *Transaction) finish() {
	t.state = stateFinished
	for _, file := range t.listFiles() {
		file.releaseResources()
	}
	t.stopExtendingTurns()
	t.lease.Abandon()
	t.reservation.Release()
}

func (t *Transaction) listFiles() []*File {
	var files []*File
	for _, operation := range t.operations {
		if operation.file != nil {
			files = append(files, operation.file)
		}
	}
	return files
}

// modify runs change with the mutex held, provided that the transaction is open.
func (t *Transaction) modify(change func() error) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.state != stateOpen {
		return errTransactionClosed
	}
	return change()
}

func (t *Transaction) addOperation(added operation) error {
	return t.modify(func() error { return t.appendOperation(added) })
}

// appendOperation requires the mutex.
func (t *Transaction) appendOperation(added operation) error {
	if len(t.operations) == limits.MaxOperationsPerCommit {
		return errcode.LimitExceeded.Errorf("a transaction has at most %d operations", limits.MaxOperationsPerCommit)
	}
	t.operations = append(t.operations, added)
	return nil
}
