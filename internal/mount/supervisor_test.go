package mount

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/mount/process"
	"github.com/timbrel-animation/cowstore/internal/mount/save"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
)

func TestWritebackAfterAnotherHandlesTimeoutIsCommitted(t *testing.T) {
	runWithWriter(t, func(t *testing.T, client *clienttest.Client, fs *fileSystem, handleID uint64) {
		s, handle := newSupervisor(fs, fs.volume, Options{FileTimeout: time.Hour}), fs.files.getHandle(handleID)
		handle.SetOpener(process.Opener{CanMap: true})
		handle.inode.requests.timedOutAt.Store(new(time.Now()))
		handle.inode.save.Abandon()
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

// databaseEnvironment makes every file that of a database in WAL mode.
type databaseEnvironment struct{ saveEnvironment }

func (databaseEnvironment) IsDatabaseFile(int) bool { return true }

// useWriteAheadLog gives the handle of runWithWriter a state machine that has committed a write to a database.
func useWriteAheadLog(t *testing.T, fs *fileSystem, handleID uint64) {
	handle := fs.files.getHandle(handleID)
	handle.inode.save = save.NewFile(databaseEnvironment{saveEnvironment{fs.volume, handle.inode}}, fs.processes)
	handle.Handle = handle.inode.save.Open(true)
	_, status := fs.Write(nil, &fuse.WriteIn{Fh: handleID}, []byte("1"))
	require.Equal(t, fuse.OK, status)
	require.Equal(t, fuse.OK, fs.Fsync(nil, &fuse.FsyncIn{Fh: handleID}))
	require.True(t, handle.inode.save.UsesWriteAheadLog())
}

func TestTimedOutTruncationRemovesNoLaterWrite(t *testing.T) {
	runWithWriter(t, func(t *testing.T, client *clienttest.Client, fs *fileSystem, handleID uint64) {
		s := newSupervisor(delayedTruncation{fs}, fs.volume, Options{FileTimeout: time.Second})
		s.watchdog.device = -1
		useWriteAheadLog(t, fs, handleID)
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
				fs.publisher.appendCommitDelay = defaultAppendCommitDelay
				require.NoError(t, fs.publisher.releaseHandle(handle))
				request.Unique, request.Fh = 1, handleID
				fs.watchdog.requests = map[uint64]*watchedRequest{request.Unique: {isAnswered: true}}
				_, status := fs.Write(nil, &request, []byte("2"))
				time.Sleep(2 * defaultAppendCommitDelay)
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

// delayedLookup starts the handler of a LOOKUP after a minute.
type delayedLookup struct{ *fileSystem }

func (d delayedLookup) Lookup(c cancellation, in *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	time.Sleep(time.Minute)
	return d.fileSystem.Lookup(c, in, name, out)
}

func TestTimedOutHandlerOutlivesTheKernelsInode(t *testing.T) {
	runWithWriter(t, func(t *testing.T, client *clienttest.Client, fs *fileSystem, _ uint64) {
		client.PutFile("/shot/scene", nil)
		directory, err := fs.openHandler.resolver.lookUpChild(fs.inodes.getRoot(), "shot")
		require.NoError(t, err)
		s := newSupervisor(delayedLookup{fs}, fs.volume, Options{Timeout: time.Second})
		s.watchdog.device = -1
		time.AfterFunc(time.Minute/2, func() { s.Forget(directory.id, 1) })
		require.Equal(t, fuse.OK, s.Lookup(nil, new(newRequestHeader(directory.id)), "scene", &fuse.EntryOut{}))
		require.Nil(t, fs.inodes.getInode(directory.id))
	})
}
