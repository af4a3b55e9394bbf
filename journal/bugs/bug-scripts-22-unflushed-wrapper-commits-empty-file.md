# scripts-22: A transaction commits a file without the text that an unclosed wrapper has buffered

Status: fixed

The tester of scripts, a model, found it. An `io.TextIOWrapper` around a transaction's binary file was not flushed, and no call raised (PY5).

**Cause.** A commit publishes the files that are still open, as documented, and a file cannot see its wrapper's buffer.

**Fix.** The commit first flushes each wrapper of module `io` around an open file. It finds them by `gc.get_referrers`, and searches only for files whose
`writable()` was called, as each such constructor does. Refusing a commit with open files would break documented programs.

**Test.** `test_commit_flushes_the_wrappers_of_open_files` was seen to fail without the fix. The script passes.

**Cost.** A commit with such a file scans the heap, which took 31 ms for a million objects. A writer that only its `close()` completes, such as `GzipFile`, must
still be closed before the commit; its later writes raise.

After this fix, a new tester, a model, saw nested, detached and reading wrappers commit their text, but not a wrapper that `gc.freeze()` had
hidden from the search.
