# mount-52: A timed-out truncation removes later writes

Status: fixed

A tester, a model, suspected this of SQLite's `-wal` file, whose draft a timeout does not divert. The handler of a request that
the watchdog has answered runs on, so its truncation or write could follow the program's next writes, and destroy them.

An edit is now dropped if its request was answered before it has the inode's mutex. `TestTimedOutTruncationRemovesNoLaterWrite`,
which delays the handler, failed without the fix, and passes with it. We did not see it on a real mount. Cost: one more mutex for
each write.

A new tester, a model, killed programs in 19 kinds of call during outages, and found that appends lacked this check (holders-4).

A new tester, a model, paused the catalog five times beyond `--timeout` under four WAL databases, two of which truncated their logs, and lost none of 329 acknowledged inserts, although SIGBUS ended three programs early (quotas-3).
