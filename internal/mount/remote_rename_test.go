package mount

import (
	"os"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

func TestCommitFollowsARenameThatNoPollHasFound(t *testing.T) {
	runWithWriter(t, func(t *testing.T, client *clienttest.Client, fs *fileSystem, handleID uint64) {
		// No kernel has a cache to invalidate.
		fs.server = &fuse.Server{}
		client.PutFile("/target", nil)
		client.MustUpdate(func(transaction *cowstore.Transaction) error {
			require.NoError(t, transaction.Copy("/file", "/clone"))
			return transaction.Rename("/file", "/target", cowstore.Force())
		})
		time.Sleep(2 * clienttest.LeaseTTL)
		header := fuse.InHeader{Caller: fuse.Caller{Pid: uint32(os.Getpid())}}
		_, status := fs.Write(nil, &fuse.WriteIn{InHeader: header, Fh: handleID, Offset: 1}, []byte("2"))
		require.Equal(t, fuse.OK, status)
		require.Equal(t, fuse.OK, fs.Fsync(nil, &fuse.FsyncIn{InHeader: header, Fh: handleID}))
		client.RequireContent("/target", []byte("12"))
	})
}
