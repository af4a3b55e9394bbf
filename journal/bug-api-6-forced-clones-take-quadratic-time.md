# api-6: Forced clones in one transaction take quadratic time

Status: open

Found by a tester, a model, on d2eca42. Trigger: one transaction renames a directory and replaces its 3,000 files with forced
clones. Expected: it commits in about a second, as when the rename is committed first (control).
`test/bugs/testdata/api/forced_clones_take_quadratic_time.sh` shows it. No fix was attempted, because time ran out.
