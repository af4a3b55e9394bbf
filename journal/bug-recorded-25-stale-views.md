# recorded-25: `stat`, listings, `tail -f` and reopens are stale

Status: open

Recorded in docs/mount.md by a developer, a model.

`stat` and the attributes of listings are current since [applications-1](bug-applications-1-directory-swap.md).

What remains: `tail -f` keeps the version that it opened, as every reader must. An open through a bind mount or `/proc/self/fd` gets the version of the readers that have the inode open,
because it shares their page cache. We did not attempt to serve it from another inode.
