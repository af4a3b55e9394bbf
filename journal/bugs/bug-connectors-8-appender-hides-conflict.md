# connectors-8: An appender's commit hides the conflict of another descriptor

Status: fixed

The connectors tester, a model, let an appender commit behind another mount's save. That moved all handles of the inode,
so an earlier one overwrote the save without a conflict. Unless the new version begins with the old content, the rebase
marks the handles that neither append nor have a lock. An edit through one is a conflict, and a read fails with
`ESTALE`, until it takes a lock.

`testHandlesBesideActiveAppender` failed on the code without the fix, and passes with it. Its script passes. Cost:
beside such handles, a rebase compares the changed blocks.
