# calls-30: fsspec's `rm` and `mv` refuse a pattern without `*` above the user's grants

Status: open

A fixer, a model, found it by comparing docs/python.md with the promises. With a grant on `/shows/a`, `rm("/shows/[ab]/notes")` raises
`PermissionDeniedError`. v0.2.0 removes the match (U8).

**Cause.** It is the cost of the fix of calls-21. The catalog does not reveal whether an unreadable name exists (A4), so the client cannot tell this
pattern from a name such as `take[1]`.

**Fix.** None: expanding it would again remove `take1`. Pass the result of `glob`.

**Test.** `test/bugs/testdata/scripts/rm_refuses_pattern_above_grant.sh` shows it. Its control and v0.2.0 pass.
