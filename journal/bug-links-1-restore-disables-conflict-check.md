# links-1: An fsspec write below a restored directory detects no conflict

Status: open

Found by a tester of fixes, a model, in 2 of 2 runs. It is a regression from the fix of calls-2 (3087d70), and breaks PY8.
`PlanningTransaction.open` sets `force` for nodes with `is_restored`, even for existing files. No fix was attempted, because
time ran out. It is worse than calls-2, so that fix must be corrected or undone.
