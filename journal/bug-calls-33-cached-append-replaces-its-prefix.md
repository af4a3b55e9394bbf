# calls-33: With fsspec 2025.3, a cached append that begins with the file's whole content replaces it

Status: open

A fixer, a model, found it while fixing wrappers-8. It is what remains of calls-32 for the releases that append to a cached copy but download none.

**Cause.** The upload takes a local file that extends the stored content for an appended copy. If the file was not cached, the appended bytes alone can look the same.

**Fix.** None: the package gets no call at the open. Refusing every such append was tried, and caused wrappers-8. fsspec 2026.9 downloads the file first.

**Test.** `test/bugs/testdata/scripts/cached_append_replaces_its_prefix.sh` shows it with fsspec 2025.3, and its control passes.
