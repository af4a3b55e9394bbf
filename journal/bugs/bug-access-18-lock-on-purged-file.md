# access-18: A user cannot lock an open, unlinked file

Status: fixed

The tester of access control, a model, found it. A purged file has no path, so locking it needed a grant on `/`.

A pin of the locker's lease on a version of that file suffices. What remained: a file that was renamed over another
has an identity that differs from its inode, and no row records it after the purge. Such a lock is still
refused. A first version trusted the request's inode, which would have let a user lock unreadable files. Storing the
identity needs a feature level.

`TestOpenFileCanBeLockedAfterItIsPurged` failed without the fix. The script passes. Cost: such a request reads the rows
of the lease's pins.

A restored file's identity is the version of its restoration, so a pin on that version now suffices too. A later version of such a file is still refused.
`TestRestoredFileCanBeLockedAfterItIsPurged` failed without this, and passes with it. For renamed files we rejected two designs without building them.
With identities in a replica's memory, a granted lock would lose its grant at a restart. A lock under the inode's number would not exclude the holders that use the identity.

**Fix.** At level 3 a version's row records the file's identity when the version is superseded or its file purged, and a pin keeps that row. Both steps
already wrote the row, and the field is absent unless the file was renamed over another or restored. `TestFileThatWasSavedByRenameCanBeLockedAfterItIsPurged`
was seen to fail without it. It also covers a file that a second save has replaced.
