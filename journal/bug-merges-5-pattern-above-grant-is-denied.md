# merges-5: fsspec denies a pattern whose wildcard is above the user's grant

Status: open

A tester, a model, found it on 3cf80f6. It is a regression from the fix of scripts-5 (U8). With a grant on `/shows/comet`, `cat("/shows/*/notes")` raised
`PermissionDeniedError`. fd9302c returns the matches that the user may read.

**Cause.** As in merges-3, `is_pattern` looks the pattern up as a name. No grant covers that name.

**Test.** `test/bugs/testdata/merges/pattern_above_grant_is_denied.sh` showed it in 2 of 2 runs, and its control passes.
