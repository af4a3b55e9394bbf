# turns-2: A reader of fsspec's `filecache` gets bytes of two versions

Status: fixed

A tester, a model, found it on 59eeede (B3, PY2). With `check_files=True`, a second open downloaded a new version. The first reader then had 4,096 bytes of the old
version and 1,044,480 of the new one, without an error. fd9302c has it too.

**Cause.** From reading: since the fix of merges-2, `open_local_output` again overwrites an existing file in place, and the reader has that inode open.

**Test.** A script showed it with fsspec 2022.11 and 2026.9, and its control passes.

**Fix.** A download that one of fsspec's caches requests is renamed over the old file. Other downloads keep the inode, as merges-2 requires.

**Regression test.** `test_filecache_reader_keeps_its_version` was seen to fail without the fix. The script passes with both releases of fsspec.

**Cost.** A walk of the stack for each download.

A new tester, a model, tried the fix. Four open readers of `filecache` each kept their own version across refreshes, with both releases of fsspec.
