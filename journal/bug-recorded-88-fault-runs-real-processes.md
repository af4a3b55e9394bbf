# recorded-88: Fault runs on real processes omit backups and feature level 1

Status: open

Collected from the journal by a model: Real-process faults omit lost unsynced writes, renames, restores, directory clones, membership changes, locks, quotas, backups and level 1; lease expiries and the mount's B7 are barely checked. independent-check.md:24,95,222.

`test/history` now covers all of these but backups, level 1 and the mount.
