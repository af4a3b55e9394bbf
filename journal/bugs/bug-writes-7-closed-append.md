# writes-7: An append whose `close` succeeded goes to another writer's conflict name

Status: fixed

The tester of the fixes, a model, found this variant of [mount-17](bug-mount-17-truncation-beside-appender.md). The
inode resumed only for an appender that was still open. It also does for any appends in the draft.

`testClosedAppendBesideConflict` failed on the code without the fix, and passes with it. Its script passes. Cost: none.
