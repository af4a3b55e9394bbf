package mount

import (
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

// It runs in real time, because a cache invalidation that waits for the inode's mutex would stop a virtual clock.
func TestSlowAppendCommitsBesideASteadyAppender(t *testing.T) {
	const maxAppendCount = 20
	cluster := clienttest.NewCluster()
	t.Cleanup(cluster.Close)
	client, other := cluster.Dial(t, cowstore.WithResumableWrites()), cluster.Dial(t)
	other.PutFile("/file", []byte("1"))
	fs, handle := openTestWriter(t, client)
	fs.server = &fuse.Server{}
	defer fs.publisher.releaseAndLog(handle)

	// Another append overtakes each commit, unless a turn delays it.
	var appenders sync.WaitGroup
	var appendCount atomic.Int64
	client.Link.SetInterceptor(protocol.Commit.Descriptor, func(deliver clienttest.Deliver) (rpc.Message, error) {
		if appendCount.Add(1) > maxAppendCount {
			return deliver()
		}
		done := make(chan struct{})
		appenders.Go(func() {
			defer close(done)
			transaction, file := other.BeginEdit("/file", 0, nil, cowstore.MergeAppends())
			_, err := file.WriteAt([]byte("1"), file.Size())
			assert.NoError(t, err)
			_, err = transaction.Commit(t.Context())
			assert.NoError(t, err)
		})
		select {
		case <-done:
		case <-time.After(300 * time.Millisecond):
		}
		return deliver()
	})
	header, handleID := fuse.InHeader{Caller: fuse.Caller{Pid: uint32(os.Getpid())}}, fs.files.addHandle(handle)
	handle.inode.isAppendCommitScheduled = true // The timer would outlast the test.
	fs.Write(nil, &fuse.WriteIn{InHeader: header, Fh: handleID, Offset: 1, Flags: syscall.O_APPEND}, []byte("2"))
	assert.Equal(t, fuse.OK, fs.Fsync(nil, &fuse.FsyncIn{InHeader: header, Fh: handleID}))
	appenders.Wait()
	require.Less(t, int(appendCount.Load()), maxAppendCount, "the append committed only after the other writer stopped")

	content, err := io.ReadAll(other.MustOpen("/file"))
	require.NoError(t, err)
	require.Len(t, content, int(appendCount.Load())+2)
	require.Equal(t, "2", strings.Trim(string(content), "1"))
}
