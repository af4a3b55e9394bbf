# merges-5: fsspec denies a pattern whose wildcard is above the user's grant

Status: fixed

A tester, a model, found it on 3cf80f6. It is a regression from the fix of scripts-5 (U8). With a grant on `/shows/comet`, `cat("/shows/*/notes")` raised
`PermissionDeniedError`. fd9302c returns the matches that the user may read.

**Cause.** As in merges-3, `is_pattern` looks the pattern up as a name. No grant covers that name.

**Test.** A script showed it in 2 of 2 runs, and its control passes.

**Fix.** A path that the user may not read is a pattern.

**Test.** `test_pattern_needs_no_grant_of_its_own` was seen to fail without the fix. The script passes.

**Cost.** None.

A new tester, a model, got the match of a pattern with a wildcard above the grant, with fsspec 2022.11 and 2026.9.
