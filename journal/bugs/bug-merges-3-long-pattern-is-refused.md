# merges-3: fsspec refuses a pattern with a component of over 255 bytes

Status: fixed

A tester, a model, found it on 3cf80f6. It is a regression from the fix of scripts-5 (U8). `cat` of `[0-9a-f]` repeated 40 times raised `InvalidArgumentError`.
fd9302c returns the match.

**Cause.** `is_pattern` looks the pattern up as a name, which exceeds the limit.

**Test.** A script showed it in 2 of 2 runs, and its control passes.

**Fix.** A path that is no valid name is a pattern.

**Test.** `test_pattern_may_be_longer_than_a_name` was seen to fail without the fix. The script passes.

**Cost.** None.

A new tester, a model, got the match of a pattern of 320 bytes with fsspec 2022.11 and 2026.9.
