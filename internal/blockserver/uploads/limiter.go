// Package uploads decides who may upload to a block server, and how much before a commit.
//
// Each server counts for itself, in memory, so a commit costs the catalog nothing and a client cannot misreport. After
// a restart it recovers the counts from the indexes of its stores.
package uploads

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/base/units"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/storeset"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

const (
	minPruneInterval, pruneInterval = 250 * time.Millisecond, 10 * time.Second
	pruneBatchSize                  = 16_384
	// For a transaction of at most smallTransactionSize bytes on a store, half of the user's aborted bytes count.
	smallTransactionSize = 1 << 20
)

// Options are the dependencies of a Limiter.
type Options struct {
	Scheduler sched.Scheduler
	Catalog   *catalogclient.Client
	Stores    *storeset.Set
	// GetIdentities returns nil or a recent list. The catalog is asked about a user who is no writer in it.
	GetIdentities func() *protocol.IdentityList
	GetFreeBytes  func(store uint64) (int64, error)
}

// Limiter refuses the puts of a user who has no write grant, or whose uncommitted bytes on the store exceed its free
// bytes. Those of an aborted transaction count until they are swept. It does not limit administrators and nodes.
type Limiter struct {
	options Options
	ledger  ledger

	// startedCount numbers the prunings that puts have caused. pruning guards the fields after it.
	startedCount   atomic.Uint64
	pruning        *sched.Semaphore
	succeededCount uint64
	nextPruneTime  time.Duration
}

// InstallLimiter puts a Limiter in front of mux's PutBlocks and ReservePut, and adds GetUncommittedBytes.
func InstallLimiter(mux *rpc.Mux, options Options) *Limiter {
	limiter := &Limiter{
		options: options, ledger: ledger{bytesByCharge: map[charge]int64{}, bytesByAccount: map[account]int64{}},
		pruning: sched.NewSemaphore(options.Scheduler, 1), nextPruneTime: options.Scheduler.Now(),
	}
	mux.Wrap(func(method *rpc.Descriptor, next rpc.Handler) rpc.Handler {
		if method != protocol.PutBlocks.Descriptor && method != protocol.ReservePut.Descriptor {
			return next
		}
		return func(ctx context.Context, body, payload []byte) (rpc.Message, error) {
			return limiter.handlePut(ctx, method, body, payload, next)
		}
	})
	rpc.Handle(mux, protocol.GetUncommittedBytes, limiter.getUncommittedBytes)
	return limiter
}

func (l *Limiter) handlePut(
	ctx context.Context, method *rpc.Descriptor, body, payload []byte, next rpc.Handler,
) (rpc.Message, error) {
	peer := rpc.GetPeer(ctx)
	target, size, err := decodeCharge(peer, method, body)
	if err == nil && peer.Role == rpc.RoleUser {
		err = l.admitUser(ctx, peer, target, int64(size))
	}
	if err != nil {
		return rpc.Message{}, err
	}
	if method == protocol.ReservePut.Descriptor {
		return next(ctx, body, payload)
	}
	l.ledger.addBytes(target, int64(size))
	response, err := next(ctx, body, payload)
	if err != nil {
		l.ledger.addBytes(target, -int64(size))
	}
	return response, err
}

// decodeCharge requires that all blocks of a put belong to one transaction.
func decodeCharge(peer rpc.Peer, method *rpc.Descriptor, body []byte) (target charge, size int, err error) {
	decoded, err := method.DecodeRequest(body)
	if err != nil {
		return charge{}, 0, err
	}
	request := decoded.(*protocol.PutBlocksRequest)
	target.account = account{peer.GetPrincipal(), request.Store}
	pointers, size, err := request.DecodePointers()
	for index, pointer := range pointers {
		transaction := uint64(pointer.ID.Transaction)
		if index > 0 && transaction != target.transaction {
			return charge{}, 0, errcode.InvalidArgument.Errorf("one put has blocks of transactions %d and %d",
				target.transaction, transaction)
		}
		target.transaction = transaction
	}
	return target, size, err
}

func (l *Limiter) admitUser(ctx context.Context, peer rpc.Peer, put charge, size int64) error {
	target := put.account
	keptBytes, isWriter := l.options.GetIdentities().GetKeptBytesByWriter()[peer.CredentialID]
	if !isWriter {
		user := &protocol.User{Name: peer.Name, CredentialId: peer.CredentialID}
		_, err := catalogclient.Call(ctx, l.options.Catalog, protocol.AuthorizeUpload, user)
		if err := convertCatalogError(err); err != nil {
			return err
		}
	}
	if err := l.checkLimit(target, keptBytes); !errors.Is(err, errcode.NoSpace) {
		return err
	}
	if err := l.awaitPruning(ctx); err != nil {
		return err
	}
	return l.checkLimit(target, keptBytes-l.ledger.computeDiscount(put, size))
}

// checkLimit refuses with errcode.NoSpace, after which a client tries the partitions of other stores.
func (l *Limiter) checkLimit(target account, keptBytes int64) error {
	freeBytes, err := l.options.GetFreeBytes(target.store)
	if uncommittedBytes := l.ledger.getBytes(target) + keptBytes; err == nil && uncommittedBytes > max(freeBytes, 0) {
		return errcode.NoSpace.Errorf("user %q has reached the limit on uncommitted bytes, with %s on a store that has %s "+
			"free: commit transactions, which `cowstore lease ls` shows; aborted ones count until garbage collection",
			target.user, units.FormatSize(uncommittedBytes), units.FormatSize(freeBytes))
	}
	return err
}

// awaitPruning returns after a pruneLedger that began during the call. Concurrent callers share one, because on a full
// cluster every put needs it.
func (l *Limiter) awaitPruning(ctx context.Context) error {
	scheduler, arrivalCount := l.options.Scheduler, l.startedCount.Load()
	if err := l.pruning.Acquire(ctx); err != nil {
		return convertCatalogError(err)
	}
	defer l.pruning.Release()
	if l.succeededCount > arrivalCount {
		return nil
	}
	if err := sched.Sleep(ctx, scheduler, l.nextPruneTime-scheduler.Now()); err != nil {
		return convertCatalogError(err)
	}
	l.nextPruneTime = scheduler.Now() + minPruneInterval
	count := l.startedCount.Add(1)
	err := l.pruneLedger(ctx)
	if err == nil {
		l.succeededCount = count
	}
	return err
}

// pruneLedger drops the committed and the swept transactions.
func (l *Limiter) pruneLedger(ctx context.Context) error {
	for batch := range slices.Chunk(l.ledger.listTransactions(), pruneBatchSize) {
		request := &protocol.TransactionList{Transactions: batch}
		closed, err := catalogclient.Call(ctx, l.options.Catalog, protocol.ListClosedTransactions, request)
		if err := convertCatalogError(err); err != nil {
			return err
		}
		l.ledger.applyAnswer(cmp.Or(closed, request))
	}
	compareCycles := func(a, b store.Replica) int { return cmp.Compare(a.SweepState.Cycle, b.SweepState.Cycle) }
	for _, opened := range l.options.Stores.ListOpenStores() {
		if opened.Err() != nil {
			continue
		}
		if replicas := opened.ListReplicas(); len(replicas) > 0 {
			l.ledger.dropSweptCharges(uint64(opened.ID()), slices.MinFunc(replicas, compareCycles).SweepState.Closed)
		}
	}
	return nil
}

func convertCatalogError(err error) error {
	if err == nil || errors.Is(err, errcode.PermissionDenied) {
		return err
	}
	return errcode.Unavailable.Errorf("the block server could not check the upload with the catalog: %s", err.Error())
}

func (l *Limiter) getUncommittedBytes(ctx context.Context, _ *protocol.Empty) (*protocol.UncommittedBytes, error) {
	err := l.pruneLedger(ctx)
	return &protocol.UncommittedBytes{BytesByLease: l.ledger.sumByLease()}, err
}

// recoverLedger may count a concurrent put twice, until its transaction closes.
func (l *Limiter) recoverLedger(source *store.Store) {
	sums, _ := source.SumUnsweptBytes() // A store whose index has failed accepts no put.
	for transaction, byteCount := range sums {
		target := charge{account: account{unknownUser, uint64(source.ID())}, transaction: uint64(transaction)}
		l.ledger.addBytes(target, byteCount)
	}
}

// Run recovers the counts of each store once it is open, and bounds their memory, until ctx ends.
func (l *Limiter) Run(ctx context.Context) {
	var recovered []*store.Store
	for {
		stores := l.options.Stores.ListOpenStores()
		for _, opened := range stores {
			if ctx.Err() == nil && !slices.Contains(recovered, opened) {
				l.recoverLedger(opened)
			}
		}
		if recovered = stores; sched.Sleep(ctx, l.options.Scheduler, pruneInterval) != nil {
			return
		}
		_ = l.pruneLedger(ctx) // The next interval repeats it.
	}
}
