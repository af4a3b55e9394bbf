# turns-4: fsspec's recursive `copy` fails at a symlink whose target is outside the user's grants

Status: fixed

A tester, a model, found it on 59eeede (PY15). A user with a grant on `/show` copied a tree with a link to `/usr/bin/python3`. The call raised
`PermissionDeniedError` and left a partial tree. `mv` of such a link works. fd9302c has it too.

**Cause.** From reading: `cp_file` calls `info`, which follows the link, and tolerates only an absent target or a loop.

**Test.** A script showed it with fsspec 2022.11 and 2026.9, and its control passes.

**Fix.** Below the roots of a recursive copy, `cp_file` looks up the link and not its target.

**Regression test.** `test_recursive_copy_needs_no_grant_on_a_symlink_target` was seen to fail without the fix. The script passes with both releases of fsspec.

**Cost.** None.

A new tester, a model, tried the fix. A restricted user's recursive `copy` kept symlinks to an ungranted path, to a directory and to themselves, with both releases of fsspec.
