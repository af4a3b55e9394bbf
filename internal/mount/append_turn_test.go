package mount

import (
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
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
	fs.Write(nil, &fuse.WriteIn{InHeader: header, Fh: handleID, Offset: 1, Flags: syscall.O_APPEND}, []byte("2"))
	assert.Equal(t, fuse.OK, fs.Fsync(nil, &fuse.FsyncIn{InHeader: header, Fh: handleID}))
	appenders.Wait()
	require.Less(t, int(appendCount.Load()), maxAppendCount, "the append committed only after the other writer stopped")

	content, err := io.ReadAll(other.MustOpen("/file"))
	require.NoError(t, err)
	require.Len(t, content, int(appendCount.Load())+2)
	require.Equal(t, "2", strings.Trim(string(content), "1"))
}

// runWithAppender is runWithWriter with blocks so large that the client can buffer several requests.
func runWithAppender(t *testing.T, test func(*testing.T, *clienttest.Client, *fileSystem, uint64)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := clienttest.NewClusterWithBlockSize(maxRequestSize)
		t.Cleanup(cluster.Close)
		client := cluster.Dial(t, cowstore.WithResumableWrites())
		client.PutFile("/file", []byte("1"))
		fs, handle := openTestWriter(t, client)
		defer fs.publisher.releaseAndLog(handle)
		handleID := fs.files.addHandle(handle)
		test(t, client, fs, handleID)
	})
}

// The process sleep completes no write, so its requests look like those of one call.
func TestWaitForUploadsSplitsNoCall(t *testing.T) {
	writer := exec.CommandContext(t.Context(), "sleep", "600")
	require.NoError(t, writer.Start())
	t.Cleanup(func() { _ = writer.Wait() })
	runWithAppender(t, func(t *testing.T, client *clienttest.Client, fs *fileSystem, handleID uint64) {
		release := client.Link.HoldRequests(protocol.PutBlocks.Descriptor)
		var appender sync.WaitGroup
		var size atomic.Uint64
		appender.Go(func() {
			request := &fuse.WriteIn{Fh: handleID, Offset: 1, Flags: syscall.O_APPEND}
			for _, length := range []int{900_000, 300_000, 300_000} {
				_, status := fs.Write(nil, request, []byte(strings.Repeat("x", length)))
				assert.Equal(t, fuse.OK, status)
				request.Pid, request.Offset = uint32(writer.Process.Pid), 1+size.Add(uint64(length))
			}
		})
		synctest.Wait()
		assert.EqualValues(t, 1_500_000, size.Load())
		release()
		appender.Wait()
	})
}

// A backlog that takes longer than a turn to upload would lose every race.
func TestAppendsWaitForTheirUploads(t *testing.T) {
	runWithAppender(t, func(t *testing.T, client *clienttest.Client, fs *fileSystem, handleID uint64) {
		content := clienttest.GenerateBlocks(1, 2*maxRequestSize/clienttest.BlockSize)
		release := client.Link.HoldRequests(protocol.PutBlocks.Descriptor)
		var appender sync.WaitGroup
		var appendedSize atomic.Uint64
		appender.Go(func() {
			for data := range slices.Chunk(content, maxRequestSize) {
				_, status := fs.Write(nil, &fuse.WriteIn{Fh: handleID, Offset: 1 + appendedSize.Load(), Flags: syscall.O_APPEND},
					data)
				assert.Equal(t, fuse.OK, status)
				appendedSize.Add(maxRequestSize)
			}
		})
		synctest.Wait()
		assert.EqualValues(t, maxRequestSize, appendedSize.Load())
		release()
		appender.Wait()
		require.Equal(t, fuse.OK, fs.Fsync(nil, &fuse.FsyncIn{Fh: handleID}))
		client.RequireContent("/file", []byte("1"), content)
	})
}

func TestFailedWaitForUploadsLosesNoAppend(t *testing.T) {
	runWithWriter(t, func(t *testing.T, client *clienttest.Client, fs *fileSystem, handleID uint64) {
		content := clienttest.GenerateBlocks(1, maxRequestSize/clienttest.BlockSize)
		client.Link.SetInterceptor(protocol.PutBlocks.Descriptor, clienttest.RefuseRequest)
		_, status := fs.Write(nil, &fuse.WriteIn{Fh: handleID, Offset: 1, Flags: syscall.O_APPEND}, content)
		require.Equal(t, fuse.OK, status)
		_, status = fs.Write(nil, &fuse.WriteIn{Fh: handleID, Offset: 1 + maxRequestSize, Flags: syscall.O_APPEND},
			[]byte("2"))
		require.Equal(t, fuse.OK, status)
		client.Link.SetInterceptor(protocol.PutBlocks.Descriptor, nil)
		require.Equal(t, fuse.OK, fs.Fsync(nil, &fuse.FsyncIn{Fh: handleID}))
		client.RequireContent("/file", []byte("1"), content, []byte("2"))
	})
}
