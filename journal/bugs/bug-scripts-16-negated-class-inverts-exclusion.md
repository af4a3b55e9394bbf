# scripts-16: `--exclude '[!a]*'` excludes the names that a shell would not match

Status: fixed

Found by a tester, a model, on b44e182. Promises: CL19. Also on fd9302c. The cause comes from reading.

- Trigger: `put -r` with that pattern omits `asset`, stores `scratch`, and exits 0. `get -r` uses the same code.
- Cause: `path.Match` negates only with `^`, and `validate` (internal/cli/transfer/tree_options.go) refuses `**` but not `[!`.

A script showed it in 3 of 3 runs, and its control passes.

**Fix.** `[!` negates a class.

**Test.** `TestExclamationMarkNegatesAClass` was seen to fail without the fix. The script passes.

**Cost.** None.

A new tester, a model, saw `--exclude '[!a]*'` upload `a` and omit `b`.
