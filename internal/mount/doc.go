// Package mount serves a cluster as a Linux FUSE file system, through the public client library.
//
// The kernel keeps one page cache for each inode, so a kernelInode is one line of content,
// not one name: a name gets a new inode when another machine commits, and when a writer opens a file that only readers
// have open. The inode API of go-fuse cannot express that, so the package implements the raw protocol.
//
// Writes collect in an inode's draft. Package save decides when that is committed, and publisher performs its actions.
// Package process tells the last close from others, and a kill from an exit. All lookups and listings of the kernel go
// through namespaceReader.
//
// A request passes through supervisor, which bounds its duration, and permissionFilter to a handler of fileSystem.
//
// Locks are taken in this order: kernelInode.closeMutex, kernelInode.mutex (two by ascending ID, but a database's
// NAME-shm before its other files), and last the mutex of one table. No table's mutex is held during a request to the
// cluster. Requests address entries by their directory's inode, so the rename of a directory waits for no other file.
package mount
