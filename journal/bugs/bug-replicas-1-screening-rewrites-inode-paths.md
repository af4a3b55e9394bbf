# replicas-1: A large commit with inode paths acts on the paths from before a concurrent rename

Status: fixed

The replicas tester, a model, found it by reading the fix of [access-1](bug-access-1-commit-stalls-catalog.md), which caused it at
level 2. At level 1 it was older.

Executing a commit replaces its inode paths in place, and the leader's trial execution received the request that it then logged.
It now receives a copy.

`TestScreenedCommitKeepsItsInodePaths` fails without the fix, and the script passes. Cost: one copy of each screened request.
