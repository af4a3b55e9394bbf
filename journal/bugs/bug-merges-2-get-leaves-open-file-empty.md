# merges-2: A file that is open during fsspec's `get` does not get the download

Status: fixed

A tester, a model, found it on 3cf80f6. It is a regression from the fix of scripts-1 (U8). After `get(path, file.name)`, `read()` of a `NamedTemporaryFile` returned
no bytes. A replaced file also lost its group and extended attributes. fd9302c has neither problem.

**Cause.** `open_local_output` renames the download over an existing file.

**Test.** A script showed it in 2 of 2 runs, and its control passes.

**Fix.** A complete download is copied into an existing file, and renamed only to an absent path.

**Test.** `test_get_keeps_the_inode_of_an_existing_file` was seen to fail without the fix. The script passes.

**Cost.** Replacing a file writes it twice, and a failure of that local copy leaves a part.

A new tester, a model, saw a download reach a second hard link of the local file, and found turns-2 with `filecache`.
