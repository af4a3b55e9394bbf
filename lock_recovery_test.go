package cowstore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/access/accesstest"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

func (f lockFixture) requireRangeCount(expected error, lock *cowstore.Lock, rangeCount int) {
	f.Helper()
	ranges, err := lock.ListRanges()
	require.ErrorIs(f, err, expected)
	require.Len(f, ranges, rangeCount)
}

func TestDowngradeWithALostResponseSurvivesLeaderChange(t *testing.T) {
	runLockTest(t, func(f lockFixture) {
		f.requireAcquire(nil, f.firstLock, exclusive, wholeFile)
		f.first.Link.InterceptNext(protocol.SetLocks.Descriptor, func(deliver clienttest.Deliver) (rpc.Message, error) {
			response, err := clienttest.DropResponse(deliver)
			f.cluster.RestartTerm()
			f.requireAcquire(cowstore.ErrLocked, f.secondLock, exclusive, wholeFile)
			return response, err
		})
		f.requireAcquire(nil, f.firstLock, shared, wholeFile)
		f.requireAcquire(nil, f.secondLock, shared, wholeFile)
	})
}

func TestSharedLockOnAFileThatReplacedAnotherSurvivesLeaderChange(t *testing.T) {
	runLockTest(t, func(f lockFixture) {
		require.NoError(f, accesstest.SetGrant(f.cluster.Leader.Database, clienttest.User, protocol.Grant_NONE, "/private"))
		f.first.PutFile("/b", patchA)
		f.requireAcquire(nil, f.firstLock, shared, wholeFile)
		f.first.MustUpdate(func(transaction *cowstore.Transaction) error {
			return transaction.Rename("/a", "/b", cowstore.Force())
		})
		time.Sleep(2 * leaseTTL)
		f.cluster.RestartTerm()
		_, err := f.second.TryLock(f.Context(), "/b", exclusive)
		require.ErrorIs(f, err, cowstore.ErrLocked)
		f.requireRangeCount(nil, f.firstLock, 1)
	})
}

func TestHolderLearnsOfALockThatANewLeaderDenies(t *testing.T) {
	runLockTest(t, func(f lockFixture) {
		f.first.PutFile("/private/b", patchA)
		denied := f.lockPath(f.first, "/private/b", shared)
		f.requireAcquire(nil, f.firstLock, shared, wholeFile)
		require.NoError(f, accesstest.SetGrant(f.cluster.Leader.Database, clienttest.User, protocol.Grant_NONE, "/private"))
		f.cluster.RestartTerm()
		f.requireAcquire(cowstore.ErrLocked, f.secondLock, exclusive, wholeFile)
		time.Sleep(time.Second)
		f.requireRangeCount(cowstore.ErrLockLost, denied, 0)
		f.requireRangeCount(nil, f.firstLock, 1)
	})
}

func TestOnlySharedRangesThatDelayARequestLapse(t *testing.T) {
	runLockTest(t, func(f lockFixture) {
		f.first.PutFile("/b", patchA)
		contended := f.lockPath(f.first, "/b", shared)
		f.requireAcquire(nil, f.firstLock, shared, wholeFile)
		for _, lock := range []*cowstore.Lock{f.firstLock, contended} {
			f.requireAcquire(nil, lock, exclusive, cowstore.Range{Length: 1})
		}
		f.first.Link.SetInterceptor(protocol.ReportLocks.Descriptor, clienttest.RefuseRequest)
		waiter := f.second.NewLock(f.second.MustOpen("/b").Info(), cowstore.LockOptions{})
		_, err := waiter.Acquire(f.Context(), exclusive, cowstore.Range{Offset: 1})
		require.NoError(f, err)
		f.first.Link.SetInterceptor(protocol.ReportLocks.Descriptor, nil)
		time.Sleep(time.Minute)
		f.requireRangeCount(nil, f.firstLock, 2)
		f.requireAcquire(cowstore.ErrLocked, f.secondLock, exclusive, cowstore.Range{Offset: 1})
		f.requireRangeCount(cowstore.ErrLockLost, contended, 1)
		f.requireAcquire(cowstore.ErrLocked, waiter, shared, wholeFile)
	})
}

func TestSharedLockOfSilentClientSurvivesLeaderChangeWithoutARequest(t *testing.T) {
	runLockTest(t, func(f lockFixture) {
		f.requireAcquire(nil, f.firstLock, shared, wholeFile)
		f.first.Link.SetInterceptor(protocol.ReportLocks.Descriptor, clienttest.RefuseRequest)
		f.cluster.RestartTerm()
		time.Sleep(10 * clienttest.EpochInterval)
		f.first.Link.SetInterceptor(protocol.ReportLocks.Descriptor, nil)
		time.Sleep(time.Minute)
		f.requireRangeCount(nil, f.firstLock, 1)
	})
}

func TestSplitAboveTheLimitChangesNoLock(t *testing.T) {
	runLockTest(t, func(f lockFixture) {
		for index := range int64(limits.MaxLocksPerFile - 1) {
			f.requireAcquire(nil, f.firstLock, shared, cowstore.Range{Offset: 10 + 2*index, Length: 1})
		}
		f.requireAcquire(nil, f.firstLock, exclusive, cowstore.Range{Length: 3})
		middle := cowstore.Range{Offset: 1, Length: 1}
		require.ErrorIs(f, f.firstLock.Release(f.Context(), middle), cowstore.ErrLimitExceeded)
		f.requireAcquire(cowstore.ErrLimitExceeded, f.firstLock, shared, middle)
		f.cluster.RestartTerm()
		f.first.PutFile("/b", patchA)
		f.lockPath(f.first, "/b", shared)
		f.requireAcquire(cowstore.ErrLocked, f.secondLock, shared, middle)
	})
}
