# api-3: A rename's conflict can be attributed wrongly to its source

Status: open

Found by a tester, a model, on d2eca42. Trigger: the destination of a Rename with SourceVersion exists, and an earlier
operation has moved its source. Expected: the conflict describes the destination and matches fs.ErrExist.
`test/bugs/testdata/api/rename_conflict_blames_source.sh` shows it. No fix was attempted, because time ran out.
