package cowstore_test

import (
	"context"
	"io/fs"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

const (
	shared    = cowstore.LockShared
	exclusive = cowstore.LockExclusive
)

var wholeFile = cowstore.Range{}

// lockFixture has two clients, each with a Lock on /a that has been used and holds nothing.
type lockFixture struct {
	*testing.T
	cluster               *clienttest.Cluster
	first, second         *clienttest.Client
	firstLock, secondLock *cowstore.Lock
}

func runLockTest(t *testing.T, test func(lockFixture)) {
	runClient(t, func(t *testing.T, cluster *clienttest.Cluster, client *clienttest.Client) {
		f := lockFixture{T: t, cluster: cluster, first: client, second: cluster.Dial(t)}
		f.firstLock, f.secondLock = f.lockPath(f.first, "/a", shared), f.lockPath(f.second, "/a", shared)
		require.NoError(t, f.firstLock.Close())
		require.NoError(t, f.secondLock.Close())
		test(f)
	})
}

func (f lockFixture) lockPath(client *clienttest.Client, path string, mode cowstore.LockMode) *cowstore.Lock {
	f.Helper()
	lock, err := client.TryLock(f.Context(), path, mode)
	require.NoError(f, err)
	return lock
}

func (f lockFixture) requireAcquire(expected error, lock *cowstore.Lock, mode cowstore.LockMode, bytes cowstore.Range) {
	f.Helper()
	_, err := lock.TryAcquire(f.Context(), mode, bytes)
	require.ErrorIs(f, err, expected)
}

// startAcquire returns once the first client's request for the whole file is blocked.
func (f lockFixture) startAcquire(mode cowstore.LockMode) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := f.firstLock.TryAcquire(f.Context(), mode, wholeFile)
		result <- err
	}()
	synctest.Wait()
	return result
}

// captureNext returns a function that delivers a duplicate of the first client's next request of method.
func (f lockFixture) captureNext(method *rpc.Descriptor) (repeat func()) {
	captured := make(chan clienttest.Deliver, 1)
	f.first.Link.InterceptNext(method, func(deliver clienttest.Deliver) (rpc.Message, error) {
		captured <- deliver
		return deliver()
	})
	return func() { _, _ = (<-captured)() }
}

func (f lockFixture) getRevision() (revision uint64) {
	require.NoError(f, f.cluster.Leader.Database.ReadLocal(func(reader state.Reader) error {
		revision = reader.Revision()
		return nil
	}))
	return revision
}

func TestLockModesAndRanges(t *testing.T) {
	runLockTest(t, func(f lockFixture) {
		f.requireAcquire(nil, f.firstLock, exclusive, cowstore.Range{Offset: 10, Length: 30})
		f.requireAcquire(nil, f.firstLock, shared, cowstore.Range{Offset: 20, Length: 5})
		require.NoError(f, f.firstLock.Release(f.Context(), cowstore.Range{Offset: 25, Length: 5}))
		for offset := range int64(50) {
			var sharedError, exclusiveError error
			if offset >= 10 && offset < 20 || offset >= 30 && offset < 40 {
				sharedError, exclusiveError = cowstore.ErrLocked, cowstore.ErrLocked
			} else if offset >= 20 && offset < 25 {
				exclusiveError = cowstore.ErrLocked
			}
			f.requireAcquire(sharedError, f.secondLock, shared, cowstore.Range{Offset: offset, Length: 1})
			f.requireAcquire(exclusiveError, f.secondLock, exclusive, cowstore.Range{Offset: offset, Length: 1})
		}
		held, err := f.secondLock.ListRanges()
		require.NoError(f, err)
		require.Len(f, held, 4, "adjacent ranges of one mode are merged")

		conflict, isFound, err := f.secondLock.FindConflict(f.Context(), shared, cowstore.Range{Offset: 22})
		require.NoError(f, err)
		require.True(f, isFound)
		require.Equal(f, cowstore.Range{Offset: 30, Length: 10}, conflict.Range)
		require.Equal(f, []string{"/a", clienttest.User}, []string{conflict.Path, conflict.User})
		f.requireAcquire(fs.ErrInvalid, f.firstLock, shared, cowstore.Range{Offset: -1})
		f.requireAcquire(fs.ErrInvalid, f.firstLock, "read", wholeFile)
	})
}

func TestLocksExcludeThroughLeaderChangesAndLostMessages(t *testing.T) {
	runLockTest(t, func(f lockFixture) {
		var callCount, holderCount atomic.Int64
		restarting := make(chan struct{}, 1)
		injectFault := func(deliver clienttest.Deliver) (rpc.Message, error) {
			switch callCount.Add(1) % 17 {
			case 3:
				return clienttest.DropResponse(deliver)
			case 9:
				restarting <- struct{}{}
				defer func() { <-restarting }()
				defer f.cluster.RestartTerm()
			}
			return deliver()
		}
		var group sync.WaitGroup
		for _, client := range []*clienttest.Client{f.first, f.first, f.second, f.second} {
			client.Link.SetInterceptor(protocol.SetLocks.Descriptor, injectFault)
			group.Go(func() {
				for index := range 30 {
					mode, weight := exclusive, int64(4)
					if index%3 == 0 {
						mode, weight = shared, 1
					}
					lock, err := client.Lock(f.Context(), "/a", mode)
					require.NoError(f, err)
					require.LessOrEqual(f, holderCount.Add(weight), int64(4))
					time.Sleep(time.Second)
					holderCount.Add(-weight)
					require.NoError(f, lock.Close())
				}
			})
		}
		group.Wait()
	})
}

func TestSharedLocksWriteNoLogEntry(t *testing.T) {
	runLockTest(t, func(f lockFixture) {
		revision := f.getRevision()
		for range 100 {
			require.NoError(f, f.lockPath(f.first, "/a", shared).Close())
		}
		require.Equal(f, revision, f.getRevision())
	})
}

func TestLocksSurviveLeaderChange(t *testing.T) {
	for _, mode := range []cowstore.LockMode{shared, exclusive} {
		runLockTest(t, func(f lockFixture) {
			repeatEmptyReport := f.captureNext(protocol.ReportLocks.Descriptor)
			time.Sleep(5 * time.Second)
			f.requireAcquire(nil, f.firstLock, mode, wholeFile)
			f.cluster.RestartTerm()
			repeatEmptyReport()
			f.requireAcquire(cowstore.ErrLocked, f.secondLock, exclusive, wholeFile)
			require.NoError(f, f.firstLock.Close())
			f.requireAcquire(nil, f.secondLock, exclusive, wholeFile)
		})
	}
}

func TestSharedGrantOfEarlierTermIsDiscarded(t *testing.T) {
	runLockTest(t, func(f lockFixture) {
		responded := make(chan struct{})
		f.first.Link.InterceptNext(protocol.SetLocks.Descriptor, func(deliver clienttest.Deliver) (rpc.Message, error) {
			defer func() { <-responded }()
			return deliver()
		})
		result := f.startAcquire(shared)
		f.cluster.RestartTerm()
		f.requireAcquire(nil, f.secondLock, exclusive, wholeFile)
		close(responded)
		require.ErrorIs(f, <-result, cowstore.ErrLocked)
	})
}

func TestDelayedLockRequestsChangeNothing(t *testing.T) {
	for _, delay := range []time.Duration{0, 5 * time.Second} {
		runLockTest(t, func(f lockFixture) {
			repeatAcquire := f.captureNext(protocol.SetLocks.Descriptor)
			f.requireAcquire(nil, f.firstLock, exclusive, wholeFile)
			repeatRelease := f.captureNext(protocol.SetLocks.Descriptor)
			require.NoError(f, f.firstLock.Close())
			time.Sleep(delay)
			repeatAcquire()
			f.requireAcquire(nil, f.secondLock, shared, wholeFile)
			f.requireAcquire(nil, f.firstLock, shared, wholeFile)
			repeatRelease()
			f.requireAcquire(cowstore.ErrLocked, f.secondLock, exclusive, wholeFile)
		})
	}
}

func TestDelayedReportsChangeNothing(t *testing.T) {
	runLockTest(t, func(f lockFixture) {
		released, added := cowstore.Range{Length: 1}, cowstore.Range{Offset: 1}
		f.requireAcquire(nil, f.firstLock, shared, released)
		reports := make(chan clienttest.Deliver, 100)
		f.first.Link.SetInterceptor(protocol.ReportLocks.Descriptor, func(deliver clienttest.Deliver) (rpc.Message, error) {
			reports <- deliver
			return deliver()
		})
		f.cluster.RestartTerm()
		f.requireAcquire(nil, f.firstLock, shared, added)
		require.NoError(f, f.firstLock.Release(f.Context(), released))
		require.NotEmpty(f, reports)
		for range len(reports) {
			_, _ = (<-reports)()
		}
		f.requireAcquire(nil, f.secondLock, exclusive, released)
		f.requireAcquire(cowstore.ErrLocked, f.secondLock, exclusive, added)
	})
}

func TestFailedLockRequestsLeaveNoLock(t *testing.T) {
	runLockTest(t, func(f lockFixture) {
		f.requireAcquire(nil, f.firstLock, exclusive, cowstore.Range{Length: 1})
		f.first.Link.SetInterceptor(protocol.SetLocks.Descriptor, clienttest.DropResponse)
		f.requireAcquire(cowstore.ErrNoQuorum, f.firstLock, exclusive, cowstore.Range{Offset: 1})
		f.first.Link.SetInterceptor(protocol.SetLocks.Descriptor, clienttest.RefuseRequest)
		require.ErrorIs(f, f.firstLock.Close(), cowstore.ErrNoQuorum)
		ctx, cancel := context.WithTimeout(f.Context(), time.Minute)
		defer cancel()
		_, err := f.secondLock.Acquire(ctx, exclusive, wholeFile)
		require.ErrorIs(f, err, context.DeadlineExceeded)
		f.first.Link.SetInterceptor(protocol.SetLocks.Descriptor, nil)
		time.Sleep(5 * time.Second)
		f.requireAcquire(nil, f.secondLock, exclusive, wholeFile)
	})
}

func TestSharedLocksOfSilentClientLapse(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		runLockTest(t, func(f lockFixture) {
			f.first.PutFile("/b", patchA)
			f.lockPath(f.first, "/b", exclusive)
			f.requireAcquire(nil, f.firstLock, shared, wholeFile)
			f.first.Link.SetInterceptor(protocol.ReportLocks.Descriptor, clienttest.RefuseRequest)
			if changesLeader {
				f.cluster.RestartTerm()
				synctest.Wait()
			}
			start := time.Now()
			f.second.PutFile("/new", patchA)
			f.lockPath(f.second, "/new", exclusive)
			require.Less(f, time.Since(start), clienttest.EpochInterval, "a new file waits for no report")
			_, err := f.secondLock.Acquire(f.Context(), exclusive, wholeFile)
			require.NoError(f, err)
			require.InDelta(f, 7*clienttest.EpochInterval, time.Since(start), float64(clienttest.EpochInterval))
			_, err = f.second.TryLock(f.Context(), "/b", shared)
			require.ErrorIs(f, err, cowstore.ErrLocked, "an exclusive lock lasts as long as its lease")

			require.NoError(f, f.secondLock.Close())
			f.first.Link.SetInterceptor(protocol.ReportLocks.Descriptor, nil)
			f.requireAcquire(cowstore.ErrLockLost, f.firstLock, exclusive, wholeFile)
			require.NoError(f, f.firstLock.Close())
			f.requireAcquire(nil, f.firstLock, exclusive, wholeFile)
		})
	}
}

func TestLapsedHolderCannotCommitUnderNewLease(t *testing.T) {
	runLockTest(t, func(f lockFixture) {
		f.requireAcquire(nil, f.firstLock, exclusive, wholeFile)
		// Another client's transaction stands for one under a new lease whose client has not noticed the lapse.
		transaction := f.second.MustBegin()
		require.NoError(f, transaction.Remove("/a"))
		require.NoError(f, transaction.RequireLocks(f.firstLock))
		f.first.Link.SetInterceptor(protocol.RenewLease.Descriptor, clienttest.RefuseRequest)
		_, err := f.secondLock.Acquire(f.Context(), exclusive, wholeFile)
		require.NoError(f, err)
		_, err = transaction.Commit(f.Context())
		require.ErrorIs(f, err, cowstore.ErrLockLost)
		f.second.RequireContent("/a", original)
	})
}

func TestCommitRequiresTheSameGrant(t *testing.T) {
	for method, option := range map[*rpc.Descriptor]cowstore.OperationOption{
		protocol.Commit.Descriptor: cowstore.Force(), protocol.Merge.Descriptor: cowstore.Merge(),
	} {
		runLockTest(t, func(f lockFixture) {
			f.requireAcquire(nil, f.firstLock, exclusive, wholeFile)
			transaction, _ := f.first.BeginEdit("/a", 0, patchA, option)
			require.NoError(f, transaction.RequireLocks(f.firstLock))
			newest := f.second.CommitEdit("/a", 1, patchB)
			f.first.Link.InterceptNext(method, func(deliver clienttest.Deliver) (rpc.Message, error) {
				require.NoError(f, f.firstLock.Close())
				granted, err := f.firstLock.Acquire(f.Context(), exclusive, wholeFile)
				require.NoError(f, err)
				require.Equal(f, newest.Version, granted.Version)
				return deliver()
			})
			_, err := transaction.Commit(f.Context())
			require.ErrorIs(f, err, cowstore.ErrLockLost)
			f.first.RequireContent("/a", original[:blockSize], patchB, original[2*blockSize:])
		})
	}
}

func TestLockFollowsItsFileThroughRenames(t *testing.T) {
	runLockTest(t, func(f lockFixture) {
		f.first.PutFile("/shot/b", patchA)
		f.requireAcquire(nil, f.firstLock, exclusive, wholeFile)
		f.first.MustUpdate(func(transaction *cowstore.Transaction) error {
			return transaction.Rename("/a", "/shot/b", cowstore.Force())
		})
		_, err := f.second.TryLock(f.Context(), "/shot/b", shared)
		require.ErrorIs(f, err, cowstore.ErrLocked)
	})
}
