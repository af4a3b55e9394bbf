# scripts-2: fsspec's recursive `copy` of a symlink onto its own target replaces the file by a loop

Status: fixed

Found by a tester, a model, on b44e182. Promises: PY15. Also on fd9302c. The cause comes from reading.

- Trigger: `/work/wood.exr` links to `/published/wood.exr`, and `/work/` is copied onto `/published/`.
- Harm: nothing is raised, and the content lasts only for `retention`.
- Cause: `cp_file` (python/cowstore/filesystem.py) lacks the `_is_link_to` check that connectors-16 added to `mv`.
- Seen once by hand: `cowstore mv --force LINK TARGET` and `clone --force LINK TARGET` do the same and exit 0. After that `mv`,
  `restore TARGET` exits 4.

A script showed it in 3 of 3 runs, and its control passes.

**Fix.** `copy` has the check of `mv`, and the commands `mv` and `clone` exit 2.

**Test.** `test_copied_symlink_does_not_replace_its_target` was seen to fail without the fix. The script passes.

**Cost.** One more lookup for `mv` and `clone` with `--force` or `--if-version`.

A new tester, a model, saw `copy` refuse a relative link and a chain of two links onto their target, and copy dangling and looping links, and found turns-4.
