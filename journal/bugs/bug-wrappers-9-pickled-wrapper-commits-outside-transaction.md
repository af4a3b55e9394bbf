# wrappers-9: a copy of an fsspec wrapper that is pickled during its transaction, or a cache's method that was bound before it, commits outside that transaction

Status: fixed

Found by a tester, a model, that ran the same programs with this package and with that of v0.2.0. It breaks PY13.
v0.2.0 has it too. The script shows it with fsspec 2022.11, 2025.3 and 2026.9.

**Cause**, from reading. The transaction gives the wrapper a private file system, but the wrapper's pickled arguments and bound methods
refer to the shared one.

**Fix.** A wrapper's pickle includes the transaction's file system, so a change through the copy raises `ValueError`, also after the transaction.
A method that a cache forwards looks up the file system at each call. The cost is two more replaced attributes of fsspec's classes, `__reduce__` and
`__getattribute__`. The second adds a function call to each attribute lookup of every cache in the process.

**Test.** `test_copy_that_is_pickled_in_a_transaction_is_read_only` and `test_method_that_is_bound_before_a_transaction_joins_it` failed without the fix,
the second with fsspec 2023.12 but not with 2022.11.
The script passed with fsspec 2022.11, 2025.3 and 2026.9.

Another tester, a model, copied and pickled caches and their methods, and read through a copy in a transaction, with three fsspec releases: the results matched ab063ef, but a forwarded method has no `__self__`, and two lookups of it are unequal.
