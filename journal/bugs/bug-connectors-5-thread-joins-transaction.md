# connectors-5: Another thread's write joins an fsspec transaction, and is lost with it

Status: fixed

The tester of the connectors, a model, found it. fsspec shares file system instances, and the transaction belongs to the
instance.

A change by another thread raises `ValueError` while the transaction is open. Committing it separately was rejected: a
program whose worker threads fill the transaction would silently lose its atomicity.

`test_other_thread_does_not_join_a_transaction` failed without the fix. The script passes. Cost: such workers must use
the `Transaction` object.
