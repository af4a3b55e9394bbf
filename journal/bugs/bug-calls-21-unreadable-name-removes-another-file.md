# calls-21: fsspec's `rm` and `mv` of an unreadable `take[1]` act on `take1`

Status: fixed

A tester, a model, gave the lead, and a fixer, a model, reproduced it. For a user with a grant on `take1` alone, `rm("take[1]/scene")` raised no error.

**Cause.** Since the fix of merges-5, a path that the user may not read is a pattern, even if it names an entry.

**Fix.** `rm` and `mv` raise `PermissionDeniedError` for such a path, unless it has a `*`.

**Test.** `test_unreadable_name_is_no_pattern_for_rm_or_mv` was seen to fail without the fix, and passes with fsspec 2022.11 and 2026.9.

**Cost.** They also refuse a pattern such as `/shows/[ab]/notes` above the user's grants; pass them the result of `glob`. The client cannot tell whether an unreadable
name exists, so `cat`, `get` and `copy` still expand it.

A new tester, a model, tried the fix. `rm` of a literal `t[1]` kept `t1`, patterns within the grant worked for `rm` and `mv`, and an unreadable `[g]` raised `PermissionDeniedError`, with both releases of fsspec.

A fixer, a model, compared the exception in docs/python.md with the promises. None covers literal names, and v0.2.0 expands every wildcard, so the expansion by
`cat`, `get` and `copy` breaks none. The refusal does break U8: see [calls-30](bug-calls-30-rm-refuses-pattern-above-grant.md).
