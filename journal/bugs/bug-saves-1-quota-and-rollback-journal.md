# saves-1: A rollback journal that exceeds a quota leaves half of an SQLite transaction

Status: fixed

The saves tester, a model, let `db-journal` exceed a quota. The mount failed the whole journal, which the rollback needed.
[writes-1](bug-writes-1-quota-beside-database.md) had limited the rule for databases, and its test, to the locked file and
its `-wal` file. It covers the `-journal` file too.

`testQuotaOfDatabase` failed without the fix, and passes with it. The script passes. Cost: none.
