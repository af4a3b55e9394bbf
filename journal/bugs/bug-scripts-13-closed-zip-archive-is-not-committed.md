# scripts-13: an archive that fsspec's zip file system writes at a `cowstore://` URL is not committed by its `close()`

Status: fixed

Found by a tester, a model, on b44e182. Promises: PY2. The script passes on fd9302c. The cause comes from reading.

- Trigger: `fsspec.filesystem("zip", fo="cowstore:///shot.zip", mode="w")`, a write, and `close()`. With `file://`, the archive is stored.
- Harm: no call raises, and the archive is absent. Garbage collection prints a warning and an ignored `AbortedError`.
- Cause: `ZipFileSystem` closes the underlying file only in `__del__`, and `BinaryWriter.close` (python/cowstore/_files.py) aborts
  in any finalizer. fd9302c commits there.

A script showed it in 3 of 3 runs, and its control passes.

**Fix.** When a `ZipFileSystem` opens a file for writing, its `close()` is extended to commit that file. An archive that is never closed still commits nothing (recorded-16).

**Test.** `test_zip_file_system_commits_only_by_close` was seen to fail without the fix. The script passes.

**Cost.** One more walk of the stack for each open.

A new tester, a model, wrote archives in transactions and found the regression merges-1; an archive that was dropped, or closed after an exception, committed nothing.
