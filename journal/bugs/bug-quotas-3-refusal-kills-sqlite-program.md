# quotas-3: A refused commit kills an SQLite program with SIGBUS

Status: fixed

A tester, a model, found it (M8). A program with a database in WAL mode died by SIGBUS after its write grant was removed. On a full cluster, with
`synchronous=NORMAL`, an insert succeeded and the next `select` died in the same way. fd9302c has both.

**Cause.** From reading and the mount's log: an unlock commits `db-shm`, and the refusal fails its inode. `Read` then fails the page faults of SQLite's mapping.

**Test.** `refusal_kills_sqlite_program.sh` showed it in 2 of 2 runs, and its control passes. The tester attempted no fix.

Pauses of the catalog beyond `--timeout` also killed 3 of 4 such programs by SIGBUS, and 4 of 4 on fd9302c. The suspected cause is that `circuitBreaker` fails a page fault; the script omits this case.

**Fix,** by a developer, a model. The mount copies `db-shm` to memory before its commit. After a refusal, that copy serves the mappings, and other calls fail as before.
A first attempt kept the draft instead, and still raised SIGBUS on a full cluster, where the library has ended the draft's transaction.
`testRefusedSharedMemory` failed without the fix, and passes with it, as does the script, also on a full cluster.
Cost: that copy, usually of 32 KiB. An index of over 4 MiB, for a log of over 2 GiB, gets none.

Another tester, a model, removed the write grant, and then all access, from programs in WAL mode: they survived, and their databases were intact.
