# merges-1: An fsspec transaction commits a zip archive without its directory

Status: fixed

A tester, a model, found it on 3cf80f6 with fsspec 2022.11. It is a regression from the fix of scripts-13: fd9302c commits a valid archive (PY13, U8).
A function wrote `zip://notes::cowstore:///shot.zip` in a transaction. No call raised, and the committed file was not an archive.

**Cause.** From reading: `attach_to_archive` stores a bound method on the `ZipFileSystem`. That reference cycle delays its finalizer, which writes the central
directory, until after the commit.

**Test.** A script showed it in 2 of 2 runs, and its control passes.

**Fix.** The archive gets a subclass instead of a bound method, and its finalizer does not close the file.

**Test.** `test_chained_zip_url_in_a_transaction_is_complete` was seen to fail without the fix. The script passes.

**Cost.** None.

A new tester, a model, got a valid archive from a transaction with fsspec 2022.11, but `AbortedError` with 2026.9, and found turns-1.
