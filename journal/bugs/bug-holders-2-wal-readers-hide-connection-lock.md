# holders-2: Beside four readers, a killed mount loses a synced commit in WAL mode

Status: fixed

Found by a tester, a model, on bf98fab. It remains of [pages-3](bug-pages-3-killed-mount-loses-synced-wal-commit.md), shows on fd9302c too, and breaks L3 and M27.

SQLite's fourth read lock is byte 127 of `NAME-shm`, which merges with the connection's lock on byte 128. `GetLk` recognizes only the
range of exactly that byte, so it reports a shared lock, and the next connection trusts the outdated `NAME-shm`.

`wal_readers_hide_connection_lock.sh` lost the last committed row in 2 of 2 runs. Its control passed.

Fix: `GetLk` now recognizes the byte by the request, whatever the holder's range. `TestConnectionLockOfAnotherMountIsExclusive` failed without that, and passes with it, as does the script.
It adds no cost to that of pages-3.

A new tester, a model, tried the fix. The original script lost no committed row beside 3, 4 and 6 readers, in one run each.
