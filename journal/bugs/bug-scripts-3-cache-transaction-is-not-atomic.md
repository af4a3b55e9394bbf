# scripts-3: with fsspec 2026.9, an aborted `transaction` of a cache such as `blockcache::` still commits its removals and renames

Status: fixed

Found by a tester, a model, on b44e182. Promises: PY13, PY5. Also on fd9302c. The cause comes from reading.

- Trigger: a `transaction` of the wrapper writes a file, removes its predecessor, and raises.
- Harm: with `blockcache::` and `simplecache::`, neither file exists. With `filecache::` and `DirFileSystem`, every change is committed.
- Cause: fsspec 2022.11 delegates a cache's `transaction` to cowstore's. In 2026.9 it is fsspec's own, which defers at most the writes.
- The script passes with 2022.11, so `PYTHON_BINARY` must name an interpreter with a recent fsspec.

A script showed it in 3 of 3 runs, and its control passes.

**Fix.** A wrapper makes no call to the wrapped file system when its transaction starts or ends. So importing `cowstore.filesystem` replaces the property
`transaction` of `CachingFileSystem` and `DirFileSystem`. If the innermost file system is cowstore's, the wrapper's own transaction runs inside one of that.
Inspecting the callers was rejected: a cache returns the wrapped `rm` itself, so it is not on the stack.

**Test.** `test_transaction_is_one_commit` and `test_refused_transaction_changes_nothing_and_ends` were seen to fail without the fix: for `DirFileSystem` with
fsspec 2022.11, and for all four wrappers with 2026.9. They and the script pass with both.

**Cost.** The package changes two classes of fsspec. A wrapper's transaction now has the rules of any other: reads see the committed state, and another thread's
change or a nested transaction raises `ValueError`.

After this fix, a new tester, a model, ran 30 programs through five wrappers and five releases of fsspec: plain commits and aborts held, an
unrelated write through the shared instance is now aborted with a wrapper's transaction, and it found wrappers-1 to wrappers-5.
