# scripts-13: an archive that fsspec's zip file system writes at a `cowstore://` URL is not committed by its `close()`

Status: open

Found by a tester, a model, on b44e182. Promises: PY2. The script passes on fd9302c. The cause comes from reading.

- Trigger: `fsspec.filesystem("zip", fo="cowstore:///shot.zip", mode="w")`, a write, and `close()`. With `file://`, the archive is stored.
- Harm: no call raises, and the archive is absent. Garbage collection prints a warning and an ignored `AbortedError`.
- Cause: `ZipFileSystem` closes the underlying file only in `__del__`, and `BinaryWriter.close` (python/cowstore/_files.py) aborts
  in any finalizer. fd9302c commits there.

`test/bugs/testdata/scripts/closed_zip_archive_is_not_committed.sh` showed it in 3 of 3 runs, and its control passes.
No fix was attempted.
