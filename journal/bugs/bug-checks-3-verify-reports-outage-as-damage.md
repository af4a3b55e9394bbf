# checks-3: `verify` reports a catalog outage as unreadable files

Status: fixed

Found by a tester, a model, in a fault run: after `trust-disk`, on saturated cores, `verify --timeout 3s` listed 5 of 22 versions as
unreadable. It shows on fd9302c too. It breaks G19: `verify` exits 1 and lists the versions with a block that has no intact copy.

The script pauses the catalog for longer than `--timeout` while `verify` runs. It exited 1, counted 16 unreadable blocks in an intact
file, and advised to "restore or replace" it. Only the text of the first error names the catalog. It showed in both runs, and the
control, with a shorter pause, passed.

**Cause**, from reading. `replicaChecker.checkBlock` in `internal/cli/inspect` turns every error of `askReplicas` into damage,
also that of `GetRoutes`. The command should fail as it does when the listing gets no answer. In the fault run, the incomplete check also
counted as the verification that `gc resume` requires.

**Fix.** The first failure to fetch a route ends the check. `verify` then exits 5, lists nothing, and records no verification.

**Test.** `TestCatalogOutageFailsTheCheckAndIsNoDamage` was seen to fail without the fix. The script passes.

**Cost.** Damage that was found before the outage is listed only by the next run.

After this fix, a new tester, a model, paused all replicas at 12 points of `verify`, with and without `--data`: each run exited 5 and listed
no damage.
