# access-18: A user cannot lock an open, unlinked file

Status: open

The tester of access control, a model, found it. A purged file has no path, so locking it needed a grant on `/`.

A pin of the locker's lease on a version of that file suffices. What remains: a file that was renamed over another, or
restored, has an identity that differs from its inode, and no row records it after the purge. Such a lock is still
refused. A first version trusted the request's inode, which would have let a user lock unreadable files. Storing the
identity needs a feature level.

`TestOpenFileCanBeLockedAfterItIsPurged` failed without the fix. The script passes. Cost: such a request reads the rows
of the lease's pins.
