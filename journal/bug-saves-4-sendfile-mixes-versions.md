# saves-4: `sendfile` returns parts of two versions

Status: open

The saves tester, a model, found this variant of [mount-14](bug-mount-14-idle-appender.md). After an appender has moved
the inode to other content, `read` fails with `ESTALE`, but `sendfile` does not. Since
[writes-2](bug-writes-2-sigbus-after-killed-holder.md), a request without `READ_LOCKOWNER` gets no error of its handle,
because it may serve a page fault.

Every READ of an outdated handle now fails. `testHandlesBesideActiveAppender` failed without the fix, and passes with it.
Cost: a page fault through such a handle raises SIGBUS instead of returning the other version.

What remains: pages that another descriptor has cached since, by `sendfile` or a mapping, are served without a request.
Time ran out for that case.
