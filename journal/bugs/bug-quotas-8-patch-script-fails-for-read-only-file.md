# quotas-8: Without root, `apply.sh` fails for a read-only file

Status: fixed

A tester, a model, found it (M9). A user other than root created a file with mode 444 and synced a part, and a quota refused the rest. After the quota was removed,
`apply.sh` failed with `EACCES`. fd9302c has it too.

**Cause.** `cp -a` gives the temporary copy that mode, so `truncate` cannot open it.

**Test.** `patch_script_fails_for_read_only_file.sh` showed it in 2 of 2 runs, and its control passes. The tester attempted no fix.

**Fix,** by a developer, a model. `apply.sh` makes its copy writable, and restores the mode before the rename. `testUnprivilegedUser` failed without the fix, and passes with it,
as does the script. Cost: none.

Another tester, a model, ran `apply.sh` without root through a symlink: it completed files of the modes 400, 444, 555 and 644, and kept those modes.
