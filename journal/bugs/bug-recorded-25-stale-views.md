# recorded-25: `stat`, listings, `tail -f` and reopens are stale

Status: open

Recorded in docs/mount.md by a developer, a model.

`stat` and the attributes of listings are current since [applications-1](bug-applications-1-directory-swap.md).

What remains: `tail -f` keeps the version that it opened, as every reader must. An open through a bind mount or `/proc/self/fd` gets the version of the readers that have the inode open,
because it shares their page cache.

We tried to serve such a reader from the current version with direct I/O, as a reopened writer is. The script then passed, but `fstat` of the new descriptor gave the old size,
because its request names no descriptor. Its mapping had the first 3 of 16 new bytes, and the first reader then read those too. Parts of two versions are worse than an old one, so we discarded that.
Refusing the open would fail `program /dev/stdin < file` after any other machine's save.
