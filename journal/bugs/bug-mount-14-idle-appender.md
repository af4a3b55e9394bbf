# mount-14: An idle appender makes a reader get halves of two versions

Status: fixed

The mount tester, a model, read a file that another process had open with `O_APPEND`. A lookup moved their inode to
another mount's save. Beside a handle that can read, `followAppends` follows only a version that begins with the old
content. Otherwise the name gets a new inode.

`testReaderBesideIdleAppender` failed on the code without the fix, and passes with it. Its script passes. Cost: such a
lookup compares the changed blocks of both versions.
