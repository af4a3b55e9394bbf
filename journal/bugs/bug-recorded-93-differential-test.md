# recorded-93: The differential test avoids renames' races and files that are dirty elsewhere

Status: open

Recorded by a model that read the tests.

The test's sleeps after renames, removals and listings are deleted. Without them, 197 of 200 programs of 400 steps passed on a 32-core VM. Sequential seed 92 gets the documented `ESTALE`
for a change in a moved directory's former parent. Seeds 15 and 86 get `EIO` for a writer that the mount takes for killed. All three fail on fd9302c's binary too.

What remains: the test still omits calls on a file that the other mount is writing, for which a local disk is no model.

The `ESTALE` remains too. The kernel repeats the call once, and locks the former parent again before the mount can move the directory.
We tried serving that repetition. `recorded-93_differential_seed_gives_estale.sh` then passed, but in 2 of 5 runs a creation of `../file` in the moved directory
put the file in the former parent. The request does not show which path led to it, so we kept the error, which loses nothing.
