# saves-4: `sendfile` returns parts of two versions

Status: fixed

The saves tester, a model, found this variant of [mount-14](bug-mount-14-idle-appender.md). After an appender has moved
the inode to other content, `read` fails with `ESTALE`, but `sendfile` does not. Since
[writes-2](bug-writes-2-sigbus-after-killed-holder.md), a request without `READ_LOCKOWNER` gets no error of its handle,
because it may serve a page fault.

Every READ of an outdated handle now fails. `testHandlesBesideActiveAppender` failed without the fix, and passes with it.
Cost: a page fault through such a handle raises SIGBUS instead of returning the other version.

Pages that another descriptor had cached since were still served without a request. While an inode has an outdated handle
that can read, no READ fills its page cache. So that `cat` and `cp` keep working, a read-only `open` then commits the
appends and gets an inode of its own. We considered giving the name a new inode, but a process's appends through two
descriptors could then change their order.

`testCachedPagesBesideOutdatedReader`, which also covers the SIGBUS, failed without the fix, and passes with it. The script
passes. Cost: until the outdated descriptor is closed, `sendfile` and page faults also fail through the inode's other
descriptors, and a new reader sees no later append.
