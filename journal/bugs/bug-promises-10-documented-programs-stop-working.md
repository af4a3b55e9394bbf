# promises-10: documented programs stop working

Status: closed. The change is deliberate, and the changelog records it. Its script is in commit 0c21937.

Found by a tester, a model, who compared the documents with those of v0.2.0.
It breaks U8, and with it PY2, PY10 and CL6. The script has three cases: `put --force -` from `subprocess.DEVNULL`, a thread's write
during an fsspec transaction, and `close()` in a finalizer. Also refused now are `grant` and `quota set` through a symlink,
`catalog backup` to a symlink, `catalog remove` beside block servers of v0.1.0 (C18),
v0.1.0's `catalog backup-schedule --disable` before `upgrade finalize`, a destination that ends with `/`, and a recursive `copy` whose
source vanishes. Each gives an error. `MergeAppends` also moves an append of over 1 MiB now. The changelog has the whole list.

**Cause.** Each is the deliberate cost of a fix, such as connectors-18, connectors-5 and recorded-16.

v0.2.0, with its Python package, passes the script. The tester attempted no fix.

**Test.** `test/bugs/testdata/promises/documented_programs_stop_working.sh`
