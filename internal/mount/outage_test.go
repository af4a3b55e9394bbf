package mount

import (
	"log/slog"
	"math"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

func openTestWriter(t *testing.T, client *clienttest.Client) (*fileSystem, *fileHandle) {
	root, err := client.Stat(t.Context(), "/")
	require.NoError(t, err)
	fs := newFileSystem(t.Context(), client.Client, root, Options{Logger: slog.New(slog.NewTextHandler(t.Output(), nil))})
	// The timer would wait for a mutex, which stops the virtual clock.
	fs.publisher.appendCommitDelay = 1000 * time.Hour
	n, err := fs.openHandler.resolver.lookUpChild(fs.inodes.getInode(fuse.FUSE_ROOT_ID), "file")
	require.NoError(t, err)
	handle, err := fs.openCurrentInode(n, true)
	require.NoError(t, err)
	return fs, handle
}

// runWithWriter calls test with the handlers of a mount that no kernel uses, and the ID of a writable handle of /file,
// which has the content "1".
func runWithWriter(t *testing.T, test func(t *testing.T, client *clienttest.Client, fs *fileSystem, handleID uint64)) {
	clienttest.RunWithFile(t, "/file", []byte("1"), func(t *testing.T, c *clienttest.Cluster, _ *clienttest.Client) {
		client := c.Dial(t, cowstore.WithResumableWrites())
		fs, handle := openTestWriter(t, client)
		defer fs.publisher.releaseAndLog(handle)
		test(t, client, fs, fs.files.addHandle(handle))
	})
}

func TestWriteAfterAnUnknownOutcomeRepeatsNoCommit(t *testing.T) {
	for name, flags := range map[string]uint32{"append": syscall.O_APPEND, "edit": 0} {
		t.Run(name, func(t *testing.T) {
			runWithWriter(t, func(t *testing.T, client *clienttest.Client, fs *fileSystem, handleID uint64) {
				header := fuse.InHeader{Caller: fuse.Caller{Pid: uint32(os.Getpid())}}
				writeAndSync := func(offset uint64, data string) fuse.Status {
					_, status := fs.Write(nil, &fuse.WriteIn{InHeader: header, Fh: handleID, Offset: offset, Flags: flags},
						[]byte(data))
					require.Equal(t, fuse.OK, status)
					return fs.Fsync(nil, &fuse.FsyncIn{InHeader: header, Fh: handleID})
				}
				client.Link.SetInterceptor(protocol.Commit.Descriptor, clienttest.DropResponse)
				client.Link.SetInterceptor(protocol.ResolveTransaction.Descriptor, clienttest.RefuseRequest)
				require.Equal(t, fuse.EIO, writeAndSync(1, "2"))
				client.Link.SetInterceptor(protocol.Commit.Descriptor, nil)
				client.Link.SetInterceptor(protocol.ResolveTransaction.Descriptor, nil)
				require.Equal(t, fuse.OK, writeAndSync(2, "3"))
				client.RequireContent("/file", []byte("123"))
			})
		})
	}
}

func TestLockRequestsWaitDuringAnOutage(t *testing.T) {
	runWithWriter(t, func(t *testing.T, client *clienttest.Client, fs *fileSystem, handleID uint64) {
		client.Link.SetInterceptor(protocol.SetLocks.Descriptor, clienttest.RefuseRequest)
		time.AfterFunc(5*time.Minute, func() { client.Link.SetInterceptor(protocol.SetLocks.Descriptor, nil) })
		statuses := make(chan fuse.Status)
		for owner := range uint64(2) {
			lock := fuse.FileLock{Typ: syscall.F_RDLCK, End: math.MaxInt64}
			go func() { statuses <- fs.SetLkw(nil, &fuse.LkIn{Fh: handleID, Owner: owner, Lk: lock}) }()
		}
		require.Equal(t, []fuse.Status{fuse.OK, fuse.OK}, []fuse.Status{<-statuses, <-statuses})
	})
}

func newRequestHeader(nodeID uint64) fuse.InHeader {
	return fuse.InHeader{NodeId: nodeID, Caller: fuse.Caller{Pid: uint32(os.Getpid())}}
}

func createTestFile(fs *fileSystem, parentID uint64, name string) (*fileHandle, fuse.Status) {
	handle, err := fs.createFile(&fuse.CreateIn{InHeader: newRequestHeader(parentID), Flags: syscall.O_WRONLY}, name)
	return handle, fs.convertError(err)
}
