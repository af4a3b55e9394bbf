# writes-3: A truncation that is never published drops the appends before it

Status: fixed

The tester of the fixes, a model, found this regression from [mount-17](bug-mount-17-truncation-beside-appender.md): the
resumed inode repeated only the appends that the diverted draft still had. A truncation commits a draft of appends
first. If an edit removes or overwrites appends anyway and is diverted, the appenders' `fsync` and `close` fail, and
their later appends arrive.

Each of `testAppendBeforeKilledTruncation` and `testOverwrittenAppend` failed on the code without the fix, and passes
with it. Its script passes. Cost: one more commit.
