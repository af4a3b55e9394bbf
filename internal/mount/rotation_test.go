package mount

import (
	"log/slog"
	"os"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

func TestAppendsToANewFileFollowTheRotationOfTheWinner(t *testing.T) {
	// The rebase sleeps while the cache invalidation waits for a mutex, which would stop a virtual clock.
	cluster := clienttest.NewCluster()
	t.Cleanup(cluster.Close)
	client := cluster.Dial(t, cowstore.WithResumableWrites())
	root, err := client.Stat(t.Context(), "/")
	require.NoError(t, err)
	fs := newFileSystem(t.Context(), client.Client, root, Options{Logger: slog.New(slog.DiscardHandler)})
	fs.server = &fuse.Server{}
	header := fuse.InHeader{NodeId: fuse.FUSE_ROOT_ID, Caller: fuse.Caller{Pid: uint32(os.Getpid())}}
	handle, err := fs.createFile(&fuse.CreateIn{InHeader: header, Flags: syscall.O_WRONLY | syscall.O_APPEND}, "log")
	require.NoError(t, err)
	defer fs.publisher.releaseAndLog(handle)
	handleID := fs.files.addHandle(handle)
	_, status := fs.Write(nil, &fuse.WriteIn{InHeader: header, Fh: handleID, Flags: syscall.O_APPEND}, []byte("2"))
	require.Equal(t, fuse.OK, status)
	client.PutFile("/log", []byte("1"))
	commitCount := 0
	client.Link.SetInterceptor(protocol.Commit.Descriptor, func(deliver clienttest.Deliver) (rpc.Message, error) {
		if commitCount++; commitCount == 2 {
			client.MustUpdate(func(transaction *cowstore.Transaction) error { return transaction.Rename("/log", "/log.1") })
		}
		return deliver()
	})
	require.Equal(t, fuse.OK, fs.Fsync(nil, &fuse.FsyncIn{InHeader: header, Fh: handleID}))
	client.RequireContent("/log.1", []byte("12"))
}
