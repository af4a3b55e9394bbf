# turns-3: After an interrupted `readlines()` of a text file, the next read skips lines

Status: fixed

A tester, a model, found it on 59eeede (PY2). After a `KeyboardInterrupt`, the calls had returned 99,349 of 100,000 lines, and none required a `seek`.
It is a remainder of scripts-18, and fd9302c has it too.

**Cause.** From reading: `TextReader` does not guard `readlines`. The inherited method drops its lines if the interrupt arrives in `readline` outside the `try` block.

**Test.** A script showed it in 2 of 2 runs, and its control passes. In another run, 10 of 50 trials skipped lines.

**Fix.** `readlines` has the guard of `read` and `readline`. The guard also refuses text that is already decoded, until a `seek`.

**Regression test.** `test_interrupted_readlines_skips_no_line` was seen to fail without the fix. The script passes.

**Cost.** One more check for each line.

A new tester, a model, tried the fix. `readlines` with and without a hint, and `tell` after it, were correct in modes `r`, `r+` and `a+`; interruptions were not tried.
