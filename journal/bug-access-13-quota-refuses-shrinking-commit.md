# access-13: A quota refuses a commit that lowers its sum, if it uses an inode path

Status: open

The tester of access control, a model, found it. The quota's initial usage is measured when the inode path is resolved,
after an earlier rename has lowered it.

The fix is to measure the quotas of a rename's source before the first operation. That changes the effect of a log
entry, so it needs a new feature level, and was not made. The commit is refused and loses nothing; two commits, or
absolute paths, pass. The script still shows the bug.
