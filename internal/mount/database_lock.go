package mount

import (
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// Each connection to an SQLite database in WAL mode has a shared lock on the byte of NAME-shm at connectionLockOffset.
// A new connection rebuilds that file if F_GETLK finds no lock there, trusts it after a shared one, and retries after
// an exclusive one.
const connectionLockOffset = 128

// GetLk implements fuse.RawFileSystem. It reports another mount's lock at connectionLockOffset as exclusive: that mount
// may have died with uncommitted stores to NAME-shm, without which SQLite would overwrite a synced transaction.
func (fs *fileSystem) GetLk(cancel <-chan struct{}, in *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	status := fs.lockHandler.GetLk(cancel, in, out)
	// The request identifies the byte, because the holder's range may have merged with adjacent ones.
	isRemoteConnection := in.Lk.Start == connectionLockOffset && in.Lk.End == connectionLockOffset &&
		status.Ok() && out.Lk.Typ == syscall.F_RDLCK && out.Lk.Pid == 0
	if n := fs.inodes.getInode(in.NodeId); n != nil && isRemoteConnection &&
		strings.HasSuffix(fs.inodes.getPath(n), sharedMemorySuffix) {
		out.Lk.Typ = syscall.F_WRLCK
	}
	return status
}
