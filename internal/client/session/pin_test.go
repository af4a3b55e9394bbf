package session_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/catalog/access/accesstest"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

func TestRolloverKeepsThePinOfAPurgedFile(t *testing.T) {
	runSession(t, 2, func(t *testing.T, f *fixture) {
		require.NoError(t, accesstest.SetGrant(f.cluster.Leader.Database, clienttest.User, protocol.Grant_NONE, "/secret"))
		pin := f.openFile()
		f.writer.MustUpdate(func(transaction *cowstore.Transaction) error { return transaction.Remove("/a") })
		time.Sleep(3 * leaseTTL)
		for range 3 {
			f.beginTransaction().Abandon()
		}
		time.Sleep(3 * leaseTTL)
		require.False(t, f.cluster.IsPurged(pin.File.Version))
	})
}
