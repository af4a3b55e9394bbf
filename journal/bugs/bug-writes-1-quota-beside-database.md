# writes-1: Over a quota, a program with an open database publishes a partial save

Status: fixed

The tester of the fixes, a model, found this regression from [connectors-21](bug-connectors-21-quota-and-database.md),
whose rule applied to every file of a process with range locks. It applies only to the locked file and to its `-wal`
file, and not after `O_TRUNC`.

`testQuotaOfDatabase` failed on the code without the fix, and passes with it. Its script passes. Cost: none.
