package session_test

import (
	"io/fs"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/client/session"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

const leaseTTL = clienttest.LeaseTTL

type fixture struct {
	*session.Session
	t       *testing.T
	cluster *clienttest.Cluster
	link    *clienttest.Link
	catalog *catalogclient.Client
	// writer is another client, which supersedes versions.
	writer *clienttest.Client
}

func runSession(t *testing.T, rolloverCount int, test func(*testing.T, *fixture)) {
	clienttest.RunWithFile(t, "/a", nil, func(t *testing.T, cluster *clienttest.Cluster, writer *clienttest.Client) {
		f := &fixture{t: t, cluster: cluster, link: cluster.NewLink(clienttest.User), writer: writer}
		f.catalog = cluster.NewCatalogClient(f.link, time.Minute)
		f.Session = session.New(session.Options{
			Scheduler: cluster.Scheduler, Catalog: f.catalog, Logger: slog.New(slog.DiscardHandler), Timeout: time.Minute,
			SetWritable: func(*protocol.WritablePartitions) {}, RolloverCount: rolloverCount,
		})
		defer f.Close()
		test(t, f)
	})
}

func (f *fixture) beginTransaction() *session.Transaction {
	transaction, err := f.Begin(f.t.Context())
	require.NoError(f.t, err)
	return transaction
}

func (f *fixture) openFile() *session.Pin {
	pin, err := f.OpenVersion(f.t.Context(), func() (*protocol.LookupResponse, error) {
		return catalogclient.Call(f.t.Context(), f.catalog, protocol.Lookup, &protocol.LookupRequest{Path: "/a"})
	})
	require.NoError(f.t, err)
	return pin
}

// supersedeFile also releases the writer's lease, so that only the session under test holds back the purge.
func (f *fixture) supersedeFile() uint64 {
	defer f.writer.Close()
	return uint64(f.writer.PutFile("/a", nil).Version)
}

func TestLeaseIsOpenedOnFirstUseAndReleasedOnClose(t *testing.T) {
	runSession(t, 0, func(t *testing.T, f *fixture) {
		time.Sleep(leaseTTL)
		require.Empty(t, f.link.TakeCallCounts())

		first, second := f.beginTransaction(), f.beginTransaction()
		require.Equal(t, first.ID+1, second.ID)
		f.Close()
		require.Equal(t, map[string]int{"OpenLease": 1, "ReleaseLease": 1}, f.link.TakeCallCounts())
		require.True(t, f.cluster.IsClosed(first.ID))
		_, err := f.Begin(t.Context())
		require.ErrorIs(t, err, fs.ErrClosed)
	})
}

func TestVersionIsPurgedAfterItsLastPinIsReleased(t *testing.T) {
	runSession(t, 0, func(t *testing.T, f *fixture) {
		first, second := f.openFile(), f.openFile()
		f.supersedeFile()
		first.Release()
		first.Release()
		time.Sleep(3 * leaseTTL)
		require.False(t, f.cluster.IsPurged(second.File.Version))

		second.Release()
		time.Sleep(leaseTTL)
		require.True(t, f.cluster.IsPurged(second.File.Version))
	})
}

func TestLookupInFlightProtectsItsVersion(t *testing.T) {
	runSession(t, 0, func(t *testing.T, f *fixture) {
		var newVersion uint64
		f.link.InterceptNext(protocol.Lookup.Descriptor, func(deliver clienttest.Deliver) (rpc.Message, error) {
			response, err := deliver()
			newVersion = f.supersedeFile()
			time.Sleep(leaseTTL * 9 / 10)
			return response, err
		})
		pin := f.openFile()
		require.Less(t, pin.File.Version, newVersion)
		time.Sleep(2 * leaseTTL)
		require.False(t, f.cluster.IsPurged(pin.File.Version))
	})
}

func TestLookupOlderThanTheLeaseTTLIsRepeatedAndCostsNoLease(t *testing.T) {
	runSession(t, 0, func(t *testing.T, f *fixture) {
		transaction := f.beginTransaction()
		var newVersion uint64
		f.link.InterceptNext(protocol.Lookup.Descriptor, func(deliver clienttest.Deliver) (rpc.Message, error) {
			response, err := deliver()
			newVersion = f.supersedeFile()
			time.Sleep(4 * leaseTTL)
			return response, err
		})
		pin := f.openFile()
		require.Equal(t, newVersion, pin.File.Version)
		require.False(t, f.cluster.IsClosed(transaction.ID))
	})
}

func TestGrantOlderThanTheLeaseTTLIsNotUsedForNewWork(t *testing.T) {
	runSession(t, 0, func(t *testing.T, f *fixture) {
		f.link.InterceptNext(protocol.OpenLease.Descriptor, func(deliver clienttest.Deliver) (rpc.Message, error) {
			defer time.Sleep(2 * leaseTTL)
			return deliver()
		})
		require.False(t, f.cluster.IsClosed(f.beginTransaction().ID))
	})
}

func TestAbandonedTransactionsAreRepeatedUntilAcknowledged(t *testing.T) {
	runSession(t, 0, func(t *testing.T, f *fixture) {
		open, abandoned := f.beginTransaction(), f.beginTransaction()
		var families []block.FamilyID
		for range 3 {
			family, err := abandoned.AllocateFamily()
			require.NoError(t, err)
			require.NotContains(t, families, family)
			families = append(families, family)
		}
		abandoned.Abandon()
		f.link.SetInterceptor(protocol.RenewLease.Descriptor, clienttest.DropRequest)
		time.Sleep(leaseTTL * 2 / 3)
		require.False(t, f.cluster.IsClosed(abandoned.ID))

		f.link.SetInterceptor(protocol.RenewLease.Descriptor, nil)
		time.Sleep(leaseTTL)
		for _, family := range families {
			require.True(t, f.cluster.IsClosed(block.TransactionID(family)))
		}
		require.False(t, f.cluster.IsClosed(open.ID))
	})
}

func TestManyClosedTransactionsTriggerAnEarlyRenewal(t *testing.T) {
	runSession(t, 0, func(t *testing.T, f *fixture) {
		release := f.link.HoldRequests(protocol.RenewLease.Descriptor)
		var last *session.Transaction
		for range 2*limits.MaxTransactionsPerRenewal + 5000 {
			last = f.beginTransaction()
			last.Abandon()
		}
		release()
		synctest.Wait()
		require.True(t, f.cluster.IsClosed(last.ID-1024))
	})
}

func TestRolloverKeepsTransactionsAndPinsOfTheOldLease(t *testing.T) {
	runSession(t, 2, func(t *testing.T, f *fixture) {
		pin, old := f.openFile(), f.beginTransaction()
		f.beginTransaction().Abandon()
		require.NotEqual(t, old.ID.Lease(), f.beginTransaction().ID.Lease())
		f.supersedeFile()
		time.Sleep(3 * leaseTTL)
		require.False(t, f.cluster.IsClosed(old.ID))

		old.Abandon()
		time.Sleep(leaseTTL / 2)
		require.True(t, f.cluster.IsClosed(old.ID+100), "the drained lease is released")
		time.Sleep(2 * leaseTTL)
		require.False(t, f.cluster.IsPurged(pin.File.Version))
	})
}

func TestExpiredLeaseIsReplacedAndItsVersionsArePinnedAgain(t *testing.T) {
	runSession(t, 0, func(t *testing.T, f *fixture) {
		pin, old := f.openFile(), f.beginTransaction()
		f.link.SetInterceptor(protocol.RenewLease.Descriptor, clienttest.RefuseRequest)
		time.Sleep(2 * leaseTTL)
		require.True(t, f.cluster.IsClosed(old.ID))
		_, err := f.Begin(t.Context())
		require.ErrorIs(t, err, errcode.NoQuorum, "no transaction starts on a lease that has probably expired")

		f.link.SetInterceptor(protocol.RenewLease.Descriptor, nil)
		time.Sleep(time.Minute)
		f.supersedeFile()
		time.Sleep(2 * leaseTTL)
		require.False(t, f.cluster.IsPurged(pin.File.Version))
		require.False(t, f.cluster.IsClosed(f.beginTransaction().ID))
	})
}

func TestPinsPastTheLimitAreRefusedWithoutBreakingRenewals(t *testing.T) {
	runSession(t, 0, func(t *testing.T, f *fixture) {
		transaction := f.beginTransaction()
		for version := range uint64(limits.MaxPinsPerLease) {
			f.PinVersion(&protocol.FileInfo{Version: 1000 + version})
		}
		_, err := f.OpenVersion(t.Context(), func() (*protocol.LookupResponse, error) {
			return &protocol.LookupResponse{File: &protocol.FileInfo{Version: 1}}, nil
		})
		require.ErrorIs(t, err, errcode.LimitExceeded)
		time.Sleep(2 * leaseTTL)
		require.False(t, f.cluster.IsClosed(transaction.ID))
	})
}

func TestManyClientsThatStartTogetherRenewAtDifferentTimes(t *testing.T) {
	runSession(t, 0, func(t *testing.T, f *fixture) {
		const clientCount, periodCount = 200, 10
		for range clientCount {
			catalog := f.cluster.NewCatalogClient(f.link, time.Minute)
			catalog.ObserveClientCount(10_000)
			other := session.New(session.Options{
				Scheduler: f.cluster.Scheduler, Catalog: catalog, Logger: slog.New(slog.DiscardHandler), Timeout: time.Minute,
				SetWritable: func(*protocol.WritablePartitions) {},
			})
			t.Cleanup(other.Close)
			_, err := other.Begin(t.Context())
			require.NoError(t, err)
		}
		for range 2 * periodCount {
			time.Sleep(leaseTTL / 3 / periodCount)
			require.InEpsilon(t, clientCount/periodCount, f.link.TakeCallCounts()["RenewLease"], 0.75)
		}
	})
}
