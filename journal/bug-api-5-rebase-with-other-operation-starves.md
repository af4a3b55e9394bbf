# api-5: A rebase can starve if its transaction has another operation

Status: open

Found by a tester, a model, on d2eca42. Trigger: Edit(/b, Rebase) with SetAttributes(/a), beside 4 writers that rebase both
files. Expected: it commits in its turn, as with the two paths exchanged (control).
`test/bugs/testdata/api/rebase_with_other_operation_starves.sh` shows it. No fix was attempted, because time ran out.
