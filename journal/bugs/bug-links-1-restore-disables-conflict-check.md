# links-1: An fsspec write below a restored directory detects no conflict

Status: fixed

Found by a tester of fixes, a model, in 2 of 2 runs. It is a regression from the fix of calls-2 (3087d70), and breaks PY8.
`PlanningTransaction.open` sets `force` for nodes with `is_restored`, even for existing files.

**Fix.** A file that a restore leaves alone is opened as without the restore, also in modes `a` and `r+`, which raised
`ValueError`. Two related cases had the same mistake, and now have a precondition that the commit checks:

- A file below a moved directory requires the version that its origin had at the open.
- A deleted file that the restore may bring back requires its last version. If the commit is refused and the path is absent, it is
  repeated with absence and then with each older version. Only the catalog knows which deletions a restore undoes.

`force` remains only for a path that an earlier write, rename, copy, removal or restore of the transaction has replaced itself.

**Cost.** One refused commit for each rewritten file that has a history and that the restore omits.

**Test.** Seven cases of `test_existing_file_below_a_restore_keeps_its_precondition`, `test_write_of_a_file_that_a_restore_omits` and
`test_file_below_a_moved_directory_keeps_its_precondition` were seen to fail before the fix. The script passes, as does that of calls-2.
