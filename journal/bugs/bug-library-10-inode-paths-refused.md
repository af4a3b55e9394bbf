# library-10: `CommitOrKeep` and `EvalSymlinks` fail for inode paths

Status: fixed

The library tester, a model, found it. Both treated the path as absolute text.

They look up the inode's current path first, as does `ListLocks`. `TestCommitOrKeepAcceptsTheInodePathOfAFile` covers
the first, and failed without the fix.

`TestEvalSymlinksAcceptsEveryReadablePath` failed without the fix. The script passes. There is no cost.
