# calls-32: With fsspec 2022.11, an append through `simplecache::` or `filecache::` replaces the file

Status: fixed

A fixer, a model, found it while fixing scripts-23. The file kept only the appended bytes.

**Cause.** That release appends to an empty local file, and uploads it by a plain `put`. 2026.9 downloads the file first.

**Fix.** With a cache that does not download, mode `a` is treated as `x`: `close()` raises `FileExistsError` if the file exists.

**Test.** `test_append_keeps_the_content_or_raises` was seen to fail without the fix.

**Cost.** Appending through these caches needs a recent fsspec.

After this fix, a new tester, a model, saw appends keep the content or raise with five releases of fsspec, and three of them refuse a valid
append (wrappers-8).
