# connectors-11: One timeout makes a later save of the file fail

Status: fixed

The connectors tester, a model, let an appender's `close` time out while the file stayed open. The inode's mark of an
abandoned request outlived those appends, and diverted the next save. A draft's first edit clears it. An abandoned write
also marks its handle, whose edits set the mark again. The background recovery no longer commits a save that has begun
since.

`TestSaveAfterTimeoutOfAnAppender` failed on the code without the fix, and passes with it. Its script passes. Cost:
none.
