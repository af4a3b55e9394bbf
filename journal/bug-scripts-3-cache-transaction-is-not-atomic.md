# scripts-3: with fsspec 2026.9, an aborted `transaction` of a cache such as `blockcache::` still commits its removals and renames

Status: open

Found by a tester, a model, on b44e182. Promises: PY13, PY5. Also on fd9302c. The cause comes from reading.

- Trigger: a `transaction` of the wrapper writes a file, removes its predecessor, and raises.
- Harm: with `blockcache::` and `simplecache::`, neither file exists. With `filecache::` and `DirFileSystem`, every change is committed.
- Cause: fsspec 2022.11 delegates a cache's `transaction` to cowstore's. In 2026.9 it is fsspec's own, which defers at most the writes.
- The script passes with 2022.11, so `PYTHON_BINARY` must name an interpreter with a recent fsspec.

`test/bugs/testdata/scripts/cache_transaction_is_not_atomic.sh` showed it in 3 of 3 runs, and its control passes.

The clients' developer, a model, read the wrappers: `DirFileSystem` never tells the wrapped file system of its transaction, so only a change to fsspec can fix
every case. No code was tried. docs/python.md states the limit.
