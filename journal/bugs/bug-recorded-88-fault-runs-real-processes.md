# recorded-88: Fault runs on real processes omit locks on mounts

Status: fixed

Collected from the journal by a model: Real-process faults omit lost unsynced writes, renames, restores, directory clones, membership changes, locks, quotas, backups and level 1; lease expiries and the mount's B7 are barely checked. independent-check.md:24,95,222.

`test/history` now covers all of these but the mount. `RESTORE=1` passed a first run of 27,984 events. The runs at level 1 found
[levels-1](bug-levels-1-refusal-has-no-class.md); the last, of 37,909 events, had three violations, all the misordered `history` of recorded-22.
Neither mode runs in CI.

The load and checker for three mounts with which a tester, a model, found records-1 to -10 is now `test/mounthistory`. It shares the hosts,
disks and faults of `test/history`, and is run by hand. Of its first two runs, one passed with 5,837 events, and the other found holders-4.
In each record, `check.py --plant` found 33 of 33 planted violations. A refusal is checked only for `EBUSY`: after `EIO`, a commit may
take effect, as the documentation says.
