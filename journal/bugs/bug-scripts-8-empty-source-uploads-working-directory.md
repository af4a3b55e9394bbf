# scripts-8: `put -r "" PATH` uploads the working directory, and with `--force` overwrites stored files

Status: fixed

Found by a tester, a model, on b44e182. Promises: CL1. Also on fd9302c. The cause comes from reading.

- Trigger: an unset variable in `put -r --force "$output_directory" /shot`. It exits 0, whereas `get` refuses an empty `LOCAL`.
- Cause: in `planUpload` (internal/cli/transfer/put_plan.go), `filepath.EvalSymlinks("")` returns `.`.

A script showed it in 3 of 3 runs, and its control passes.

**Fix.** An empty `LOCAL` is a usage error.

**Test.** `TestMistakenSourcesAndDestinationsAreUsageErrors` was seen to fail without the fix. The script passes.

**Cost.** None.

A new tester, a model, saw `put -r` refuse an empty source as a usage error.
