package namespace

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func TestReplicaWithAnEmptyDiskRefusesACommit(t *testing.T) {
	alice := newFixture(t).newClient("alice")
	empty, err := state.Open(state.Options{FS: vfs.NewMem(), Directory: "state", CacheSize: 16 << 20})
	require.NoError(t, err)
	defer empty.Close()
	alice.log.beforePropose = func([]byte) error { return errcode.NotLeader }
	alice.options.Database = state.NewDatabase(empty, alice.log)

	ctx := rpc.WithPeer(t.Context(), rpc.Peer{Name: "admin", Role: rpc.RoleAdmin})
	_, err = alice.Commit(ctx, &protocol.CommitRequest{
		Attempt: alice.newAttempt(), Operations: []*protocol.Operation{newMakeDirectory("/shots")},
	})
	require.ErrorIs(t, err, errcode.NotLeader)
}
