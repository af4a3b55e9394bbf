# calls-2: An fsspec transaction cannot write below a directory that it has restored

Status: fixed

Found by the tester of the clients' fixes, a model. It was a regression from clients-1: every lookup below a staged restore raised `ValueError`.

The transaction now reads the path's history. A path without one stays absent, and one that was never a symlink needs no resolution. Mode `w` replaces
a file that the restore may bring back; the commit checks mode `x` and `makedirs`. A call that needs a deleted entry's state, such as an append, a listing,
`isdir` or a path through a restored symlink, still raises `ValueError` and stages nothing: only the catalog knows which deletions a restore undoes.

`test_transaction_writes_below_a_restored_directory` and `test_exclusive_write_does_not_replace_a_restored_file` were seen to fail before the fix.
The script passes. Cost: up to four more requests for each path component below a restore.
