# scripts-1: after a failed download, `simplecache::` returns the truncated file without an error

Status: fixed

Found by a tester, a model, on b44e182. Promises: B3, PY2. Also on fd9302c. The cause comes from reading.

- Trigger: the block servers are down while `simplecache::cowstore://` downloads a file. The open raises, and is repeated after the outage.
- Harm: it returns 0 of 200,000 bytes. Seen with fsspec 2022.11 and 2026.9.
- Cause: `open_local_output` (python/cowstore/_fsspec_trees.py) writes under the final name and leaves the file after an error.
  The cache takes any existing file as complete. By the same code, a failed `get` truncates the local file that it replaces.

A script showed it in 3 of 3 runs, and its control passes.

**Fix.** A download has a temporary name until it is complete. A symlink, a special file or a file in a read-only directory is still written in place.

**Test.** `test_failed_get_changes_no_local_file` was seen to fail without the fix. The script passes.

**Cost.** An existing file is written twice, since the fix of merges-2.

A new tester, a model, read through the three caches without a failure, and found the regression merges-2 by downloading into an open file.
