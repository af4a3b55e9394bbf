# scripts-10: `mv`, `clone`, `patch --to` and `put -r` of a file to `/absent/` create the file `/absent`

Status: fixed

Found by a tester, a model, on b44e182. Promises: CL1. Also on fd9302c. The cause comes from reading.

- Trigger: `cowstore mv /frame /archive/`. It exits 0, whereas `put` and `get` (calls-5) exit 2 for such a destination.
- Cause: only `putFile` (internal/cli/put.go) checks for the slash, which the library then removes.

A script showed it in 3 of 3 runs, and its control passes.

**Fix.** All four commands exit 2.

**Test.** `TestMistakenSourcesAndDestinationsAreUsageErrors` was seen to fail without the fix. The script passes.

**Cost.** None.

A new tester, a model, saw `mv`, `clone` and `put -r` refuse a trailing slash for a file, and accept it for a directory.
