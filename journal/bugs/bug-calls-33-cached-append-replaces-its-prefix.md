# calls-33: With fsspec 2025.3, a cached append that begins with the file's whole content replaces it

Status: fixed

A fixer, a model, found it while fixing wrappers-8. It is what remains of calls-32 for the releases that append to a cached copy but download none.

**Cause.** The upload takes a local file that extends the stored content for an appended copy. If the file was not cached, the appended bytes alone can look the same.

**First attempt.** Refusing every such append was tried, and caused wrappers-8. fsspec 2026.9 downloads the file first.

**Fix.** The package wraps the constructor of fsspec's `LocalTempFile` and records the local size. The stored content must equal exactly that prefix, or
`close()` raises `FileExistsError`. The new test showed that with 2026.9 an append to an outdated copy replaced newer content, so the check now covers
every release. That at first refused a second append in one transaction, which had worked; a copy that the transaction has written is therefore exempt.
From reading: of two appends that are open on one copy at once, the second to close raises, and an append to the copy of a deleted file recreates it with the cached content.

**Test.** `test_append_to_an_outdated_copy_raises` failed without the fix. `test_transaction_appends_twice_to_a_cached_copy` covers the exemption.
The script passed with fsspec 2022.11, 2025.3 and 2026.9.

Another tester, a model, saw with fsspec 2026.9 that a retried append keeps newer content, and that two cases that had worked now raise `FileExistsError`: a truncation in mode `a+`, and a `simplecache::` append to a file that its transaction has left empty.
