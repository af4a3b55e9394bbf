# merges-2: A file that is open during fsspec's `get` does not get the download

Status: open

A tester, a model, found it on 3cf80f6. It is a regression from the fix of scripts-1 (U8). After `get(path, file.name)`, `read()` of a `NamedTemporaryFile` returned
no bytes. A replaced file also lost its group and extended attributes. fd9302c has neither problem.

**Cause.** `open_local_output` renames the download over an existing file.

**Test.** `test/bugs/testdata/merges/get_leaves_open_file_empty.sh` showed it in 2 of 2 runs, and its control passes.
