# mount-17: A truncation that conflicts diverts a running appender for good

Status: fixed

The mount tester, a model, emptied a log during another mount's append. The conflict diverted the inode, and with it all
later appends of a running job. After a diverted commit, an inode with appenders
[resumes](bug-mount-7-killed-holder.md), and repeats their appends behind the current version. The search for holders
ignores the appenders' descriptors, so the truncator's `close` gets its `EBUSY`.

Each of `testAppenderBesideConflict` and `testAppenderBesideKilledWriter` failed on the code without the fix, and passes
with it. Its script passes. Cost: those appends are also in the conflict copy.
