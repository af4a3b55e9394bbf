# recorded-88: Fault runs on real processes omit locks on mounts

Status: open

Collected from the journal by a model: Real-process faults omit lost unsynced writes, renames, restores, directory clones, membership changes, locks, quotas, backups and level 1; lease expiries and the mount's B7 are barely checked. independent-check.md:24,95,222.

`test/history` now covers all of these but the mount. `RESTORE=1` passed a first run of 27,984 events. The runs at level 1 found
[levels-1](bug-levels-1-refusal-has-no-class.md); the last, of 37,909 events, had three violations, all the misordered `history` of recorded-22.
Neither mode runs in CI. A tester's load and checker for three mounts found records-1 to -10, and is not part of the project.
