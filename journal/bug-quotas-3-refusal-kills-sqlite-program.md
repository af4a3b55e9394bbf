# quotas-3: A refused commit kills an SQLite program with SIGBUS

Status: open

A tester, a model, found it (M8). A program with a database in WAL mode died by SIGBUS after its write grant was removed. On a full cluster, with
`synchronous=NORMAL`, an insert succeeded and the next `select` died in the same way. fd9302c has both.

**Cause.** From reading and the mount's log: an unlock commits `db-shm`, and the refusal fails its inode. `Read` then fails the page faults of SQLite's mapping.

**Test.** `refusal_kills_sqlite_program.sh` showed it in 2 of 2 runs, and its control passes. The tester attempted no fix.

Pauses of the catalog beyond `--timeout` also killed 3 of 4 such programs by SIGBUS, and 4 of 4 on fd9302c. The suspected cause is that `circuitBreaker` fails a page fault; the script omits this case.
