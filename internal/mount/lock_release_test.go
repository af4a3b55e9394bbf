package mount

import (
	"math"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/mount/process"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

func newLockRequest(handleID uint64, lockType uint32) *fuse.LkIn {
	return &fuse.LkIn{Fh: handleID, Lk: fuse.FileLock{Typ: lockType, End: math.MaxInt64}}
}

// writeUnderLock locks the file of runWithWriter, and writes "2" at its end with the open flags.
func writeUnderLock(t *testing.T, fs *fileSystem, handleID uint64, flags uint32) {
	fs.files.getHandle(handleID).SetOpener(process.Opener{IsAppending: flags&syscall.O_APPEND != 0})
	require.Equal(t, fuse.OK, fs.SetLk(nil, newLockRequest(handleID, syscall.F_WRLCK)))
	header := fuse.InHeader{Caller: fuse.Caller{Pid: uint32(os.Getpid())}}
	_, status := fs.Write(nil, &fuse.WriteIn{InHeader: header, Fh: handleID, Offset: 1, Flags: flags}, []byte("2"))
	require.Equal(t, fuse.OK, status)
}

func TestInterruptedDowngradeReportsItsCommit(t *testing.T) {
	runWithWriter(t, func(t *testing.T, client *clienttest.Client, fs *fileSystem, handleID uint64) {
		writeUnderLock(t, fs, handleID, 0)
		client.Link.SetInterceptor(protocol.PutBlocks.Descriptor, clienttest.RefuseRequest)
		defer client.Link.SetInterceptor(protocol.PutBlocks.Descriptor, nil)
		interrupted := make(chan struct{})
		close(interrupted)
		require.Equal(t, fuse.EIO, fs.SetLkw(interrupted, newLockRequest(handleID, syscall.F_RDLCK)))
	})
}

func TestFailedUnlockDivertsNoAppend(t *testing.T) {
	runWithWriter(t, func(t *testing.T, client *clienttest.Client, fs *fileSystem, handleID uint64) {
		writeUnderLock(t, fs, handleID, syscall.O_APPEND)
		client.Link.SetInterceptor(protocol.PutBlocks.Descriptor, clienttest.RefuseRequest)
		require.Equal(t, fuse.EIO, fs.SetLk(nil, newLockRequest(handleID, syscall.F_UNLCK)))
		client.Link.SetInterceptor(protocol.PutBlocks.Descriptor, nil)
		time.Sleep(time.Minute)
		client.RequireContent("/file", []byte("12"))
	})
}

func TestUnlockReportsNoRefusalOfCommittedWrites(t *testing.T) {
	runWithWriter(t, func(t *testing.T, client *clienttest.Client, fs *fileSystem, handleID uint64) {
		writeUnderLock(t, fs, handleID, 0)
		client.Link.SetInterceptor(protocol.Commit.Descriptor, clienttest.DropResponse)
		client.Link.SetInterceptor(protocol.ResolveTransaction.Descriptor, clienttest.RefuseRequest)
		require.Equal(t, fuse.EIO, fs.Fsync(nil, &fuse.FsyncIn{Fh: handleID}))
		client.Link.SetInterceptor(protocol.Commit.Descriptor, nil)
		client.Link.SetInterceptor(protocol.ResolveTransaction.Descriptor, nil)
		client.Link.SetInterceptor(protocol.RenewLease.Descriptor, clienttest.RefuseRequest)
		time.Sleep(time.Hour)
		client.Link.SetInterceptor(protocol.RenewLease.Descriptor, nil)
		time.Sleep(time.Minute)
		require.Equal(t, fuse.EIO, fs.SetLk(nil, newLockRequest(handleID, syscall.F_UNLCK)))
		client.RequireContent("/file", []byte("12"))
	})
}
