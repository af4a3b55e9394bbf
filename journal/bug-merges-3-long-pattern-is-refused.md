# merges-3: fsspec refuses a pattern with a component of over 255 bytes

Status: open

A tester, a model, found it on 3cf80f6. It is a regression from the fix of scripts-5 (U8). `cat` of `[0-9a-f]` repeated 40 times raised `InvalidArgumentError`.
fd9302c returns the match.

**Cause.** `is_pattern` looks the pattern up as a name, which exceeds the limit.

**Test.** `test/bugs/testdata/merges/long_pattern_is_refused.sh` showed it in 2 of 2 runs, and its control passes.
