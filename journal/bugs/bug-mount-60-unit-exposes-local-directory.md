# mount-60: After a crash, the systemd unit exposes the local directory for 2 s

Status: fixed

A developer, a model, found it by reading, while working on [programs-3](bug-programs-3-remount-exposes-local-directory.md) (M13, M3).

**Cause.** `ExecStopPost` unmounted the disconnected mount, and the restart followed 2 s later. A save in between succeeded on the local disk. From reading: the
restart then found no disconnected mount and refused the directory as not empty, so all later saves went there too.

**Fix.** The unit leaves the disconnected mount to the restart, which replaces it. Cost: if the unit is stopped before that, the directory gives `ENOTCONN` until
the next start or `fusermount3 -u`.

**Test.** `testRestartByUnit` runs the unit's commands between a kill and the restart. It failed with the old unit, and passes with the new one.
`check_units.sh` passes with it under a real systemd.
