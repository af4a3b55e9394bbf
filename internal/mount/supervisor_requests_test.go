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

// delayedUnlock starts the handler of an unlock after a minute.
type delayedUnlock struct {
	*fileSystem
	// hasHandle receives whether the request's handle still exists then.
	hasHandle chan bool
}

func (d delayedUnlock) SetLk(c cancellation, in *fuse.LkIn) fuse.Status {
	if in.Lk.Typ == syscall.F_UNLCK {
		time.Sleep(time.Minute)
		hasHandle := d.files.getHandle(in.Fh) != nil
		defer func() { d.hasHandle <- hasHandle }()
		if !hasHandle {
			return fuse.EBADF
		}
	}
	return d.fileSystem.SetLk(c, in)
}

func TestNoRequestOvertakesATimedOutUnlock(t *testing.T) {
	for _, opcode := range []string{"SETLK", "SETLKW", "RELEASE"} {
		t.Run(opcode, func(t *testing.T) {
			runWithWriter(t, func(t *testing.T, _ *clienttest.Client, fs *fileSystem, otherHandleID uint64) {
				n, delayed := fs.files.getHandle(otherHandleID).inode, delayedUnlock{fs, make(chan bool, 1)}
				handleID := fs.files.addHandle(fs.attachHandle(n, true))
				s := newSupervisor(delayed, fs.volume, Options{FileTimeout: 40 * time.Second})
				s.watchdog.device = -1
				unlock, lock := newLockRequest(handleID, syscall.F_UNLCK), newLockRequest(handleID, syscall.F_WRLCK)
				unlock.Unique, lock.Unique = 1, 2
				go s.SetLk(nil, unlock)
				time.Sleep(50 * time.Second)
				switch opcode {
				case "SETLK":
					require.Equal(t, fuse.OK, s.SetLk(nil, lock))
				case "SETLKW":
					require.Equal(t, fuse.OK, s.SetLkw(nil, lock))
				default:
					s.Release(nil, &fuse.ReleaseIn{InHeader: lock.InHeader, Fh: handleID})
				}
				require.True(t, <-delayed.hasHandle)
				require.Equal(t, opcode != "RELEASE", fs.locks.hasWholeLock(n))
			})
		})
	}
}

// addAnsweredRequest returns the header of a request on nodeID that the watchdog has answered.
func addAnsweredRequest(fs *fileSystem, nodeID uint64) fuse.InHeader {
	header := fuse.InHeader{Unique: 1, NodeId: nodeID, Caller: fuse.Caller{Pid: uint32(os.Getpid())}}
	fs.watchdog.requests = map[uint64]*watchedRequest{header.Unique: {isAnswered: true}}
	return header
}

func TestAnsweredFsyncPublishesNoLaterWrite(t *testing.T) {
	runWithWriter(t, func(t *testing.T, client *clienttest.Client, fs *fileSystem, handleID uint64) {
		header := addAnsweredRequest(fs, fs.files.getHandle(handleID).inode.id)
		_, status := fs.Write(nil, &fuse.WriteIn{Fh: handleID}, []byte("partial"))
		require.Equal(t, fuse.OK, status)
		fs.Fsync(nil, &fuse.FsyncIn{InHeader: header, Fh: handleID})
		client.RequireContent("/file", []byte("1"))
	})
}
