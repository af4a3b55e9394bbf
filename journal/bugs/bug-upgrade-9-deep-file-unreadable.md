# upgrade-9: A file that v0.1.0 let exceed the path limits cannot be read, or recovered after `rm -r`

Status: fixed

The tester of upgrades, a model, found it. `EvalSymlinks` applied the limits of writes, and the catalog applied them to
every absent path.

`EvalSymlinks` leaves the limits to the call that follows. `history` and `get --version` accept a longer path that has a
retained version. `restore -r` of such a tree is still refused, as the limits require.

`TestEvalSymlinksAcceptsEveryReadablePath` failed without the fix. The script passes. There is no cost.
