package mount

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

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

// The entry may have been saved after the caller has received its error.
func TestAnsweredRequestChangesNoEntry(t *testing.T) {
	type handler func(fs *fileSystem, header fuse.InHeader, fileID uint64) fuse.Status
	newRenameHandler := func(flags uint32) handler {
		return func(fs *fileSystem, header fuse.InHeader, _ uint64) fuse.Status {
			return fs.Rename(nil, &fuse.RenameIn{InHeader: header, Newdir: header.NodeId, Flags: flags}, "other", "file")
		}
	}
	for name, serve := range map[string]handler{
		"rename": newRenameHandler(0), "exchange": newRenameHandler(unix.RENAME_EXCHANGE),
		"unlink": func(fs *fileSystem, header fuse.InHeader, _ uint64) fuse.Status {
			return fs.Unlink(nil, &header, "file")
		},
		"create": func(fs *fileSystem, header fuse.InHeader, _ uint64) fuse.Status {
			_, err := fs.createFile(&fuse.CreateIn{InHeader: header, Flags: syscall.O_WRONLY}, "new")
			return fs.convertError(err)
		},
		"open": func(fs *fileSystem, header fuse.InHeader, fileID uint64) fuse.Status {
			header.NodeId, fs.emulatesOldKernel = fileID, true
			const flags = syscall.O_WRONLY | syscall.O_TRUNC | syscall.O_APPEND
			return fs.Open(nil, &fuse.OpenIn{InHeader: header, Flags: flags}, &fuse.OpenOut{})
		},
		"chmod": func(fs *fileSystem, header fuse.InHeader, fileID uint64) fuse.Status {
			header.NodeId = fileID
			request := fuse.SetAttrInCommon{InHeader: header, Valid: fuse.FATTR_MODE, Mode: 0o777}
			return fs.SetAttr(nil, &fuse.SetAttrIn{SetAttrInCommon: request}, &fuse.AttrOut{})
		},
		"setxattr": func(fs *fileSystem, header fuse.InHeader, fileID uint64) fuse.Status {
			header.NodeId = fileID
			return fs.SetXAttr(nil, &fuse.SetXAttrIn{InHeader: header}, "user.name", []byte("value"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithWriter(t, func(t *testing.T, client *clienttest.Client, fs *fileSystem, handleID uint64) {
				client.PutFile("/other", []byte("2"))
				fs.timeout = time.Minute
				status := serve(fs, addAnsweredRequest(fs, fuse.FUSE_ROOT_ID), fs.files.getHandle(handleID).inode.id)
				client.RequireContent("/file", []byte("1"))
				require.Equal(t, fuse.EIO, status)
			})
		})
	}
}
