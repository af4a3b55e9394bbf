# mount-13: A log's reader gets NUL bytes when another mount also appends

Status: fixed

The mount tester, a model, followed a log to which two mounts appended. The rebase of appends raised the size without an
invalidation, so the kernel served the zeros of its last page. Every rebase starts an invalidation, `stat` waits for it,
and the mount reports the earlier size until it has ended.

`testFollowerOfRemoteAppend` failed on the code without the fix, and passes with it. Its script passes. Cost: none.
