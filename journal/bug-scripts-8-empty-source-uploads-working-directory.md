# scripts-8: `put -r "" PATH` uploads the working directory, and with `--force` overwrites stored files

Status: open

Found by a tester, a model, on b44e182. Promises: CL1. Also on fd9302c. The cause comes from reading.

- Trigger: an unset variable in `put -r --force "$output_directory" /shot`. It exits 0, whereas `get` refuses an empty `LOCAL`.
- Cause: in `planUpload` (internal/cli/transfer/put_plan.go), `filepath.EvalSymlinks("")` returns `.`.

`test/bugs/testdata/scripts/empty_source_uploads_working_directory.sh` showed it in 3 of 3 runs, and its control passes.
No fix was attempted.
