package mount

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

func TestWritebackAfterAnotherHandlesTimeoutIsCommitted(t *testing.T) {
	runWithWriter(t, func(t *testing.T, client *clienttest.Client, fs *fileSystem, handleID uint64) {
		s, handle := newSupervisor(fs, fs.volume, Options{FileTimeout: time.Hour}), fs.files.getHandle(handleID)
		handle.opener.canMap = true
		handle.inode.timedOutAt.Store(new(time.Now()))
		handle.inode.hasAbandonedRequest.Store(true)
		_, status := s.Write(nil, &fuse.WriteIn{Fh: handleID, WriteFlags: fuse.WRITE_CACHE}, []byte("2"))
		require.Equal(t, fuse.OK, status)
		require.Equal(t, fuse.OK, fs.Fsync(nil, &fuse.FsyncIn{Fh: handleID}))
		client.RequireContent("/file", []byte("2"))
	})
}

func TestOpenThatIsNotRepeatedReservesNoVersion(t *testing.T) {
	for _, end := range []string{"interrupted", "failed lookup"} {
		t.Run(end, func(t *testing.T) {
			runWithWriter(t, func(t *testing.T, client *clienttest.Client, fs *fileSystem, handleID uint64) {
				s, n := newSupervisor(fs, fs.volume, Options{Timeout: time.Hour}), fs.files.getHandle(handleID).inode
				header := fuse.InHeader{Unique: 1, NodeId: n.id, Caller: fuse.Caller{Pid: uint32(os.Getpid())}}
				client.PutFile("/file", []byte("2"))
				s.watchdog.requests[header.Unique] = &watchedRequest{isAnswered: end == "interrupted"}
				_, err := fs.acquireHandle(&header, false)
				require.ErrorIs(t, err, syscall.ESTALE)
				if header.NodeId = fuse.FUSE_ROOT_ID; end == "failed lookup" {
					require.Equal(t, fuse.ENOENT, s.Lookup(nil, &header, "absent", &fuse.EntryOut{}))
				}
				client.PutFile("/file", []byte("333"))
				var entry fuse.EntryOut
				require.Equal(t, fuse.OK, s.Lookup(nil, &header, "file", &entry))
				time.Sleep(2 * retryTimeout)
				require.EqualValues(t, len("333"), entry.Size)
			})
		})
	}
}

// delayedTruncation starts the handler of a SETATTR after a minute.
type delayedTruncation struct{ *fileSystem }

func (d delayedTruncation) SetAttr(c cancellation, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	time.Sleep(time.Minute)
	return d.fileSystem.SetAttr(c, in, out)
}

func TestTimedOutTruncationRemovesNoLaterWrite(t *testing.T) {
	runWithWriter(t, func(t *testing.T, client *clienttest.Client, fs *fileSystem, handleID uint64) {
		s := newSupervisor(delayedTruncation{fs}, fs.volume, Options{FileTimeout: time.Second})
		s.watchdog.device = -1
		fs.files.getHandle(handleID).inode.usesWriteAheadLog.Store(true)
		truncation := &fuse.SetAttrIn{}
		truncation.Unique, truncation.NodeId = 1, fs.files.getHandle(handleID).inode.id
		truncation.Valid, truncation.Fh = fuse.FATTR_SIZE|fuse.FATTR_FH, handleID
		go s.SetAttr(nil, truncation, &fuse.AttrOut{})
		time.Sleep(time.Minute / 2)
		_, status := s.Write(nil, &fuse.WriteIn{Fh: handleID}, []byte("2"))
		require.Equal(t, fuse.OK, status)
		time.Sleep(time.Minute)
		require.Equal(t, fuse.OK, fs.Fsync(nil, &fuse.FsyncIn{Fh: handleID}))
		client.RequireContent("/file", []byte("2"))
	})
}

// The watchdog's answer lets the kernel send RELEASE before the handler of the WRITE has the inode's mutex.
func TestWriteAfterReleaseChangesNothing(t *testing.T) {
	for name, request := range map[string]fuse.WriteIn{
		"append": {Flags: syscall.O_APPEND, Offset: 1}, "writeback": {WriteFlags: fuse.WRITE_CACHE},
	} {
		t.Run(name, func(t *testing.T) {
			runWithWriter(t, func(t *testing.T, client *clienttest.Client, fs *fileSystem, handleID uint64) {
				handle := fs.files.getHandle(handleID)
				require.NoError(t, fs.publisher.releaseHandle(handle))
				request.Unique, request.Fh = 1, handleID
				fs.watchdog.requests = map[uint64]*watchedRequest{request.Unique: {isAnswered: true}}
				_, status := fs.Write(nil, &request, []byte("2"))
				time.Sleep(2 * appendCommitDelay)
				client.RequireContent("/file", []byte("1"))
				require.Equal(t, fuse.EIO, status)
				require.Nil(t, handle.inode.draft)
			})
		})
	}
}

func TestOnlyRequestsThatTheKernelQueuesFailAfterATimeout(t *testing.T) {
	for kind, expected := range map[fileRequestKind]fuse.Status{writeRequest: fuse.EIO, closeRequest: fuse.OK} {
		runWithWriter(t, func(t *testing.T, _ *clienttest.Client, fs *fileSystem, handleID uint64) {
			s := newSupervisor(fs, fs.volume, Options{FileTimeout: 3 * time.Second})
			require.Equal(t, fuse.EIO, s.serveFile(&fuse.InHeader{}, handleID, kind, func() fuse.Status {
				time.Sleep(2 * time.Second)
				return fuse.EIO
			}))
			_, status := s.Write(nil, &fuse.WriteIn{Fh: handleID}, []byte("2"))
			require.Equal(t, expected, status)
		})
	}
}
