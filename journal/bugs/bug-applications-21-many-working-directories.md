# applications-21: With many working directories, `getcwd` lags

Status: fixed

Found by the applications tester, a model.

Each poll checked 16 random directories. It now checks all, 16 at a time, and at least every 2 s instead of 3 s, which left no time for the relocation itself.

Test: `TestEachCallResolvesCurrentNames`, "many working directories". It fails on fd9302c's binary and passes with the fix. The bug's script passes.

Cost: one catalog lookup every 2 s for each distinct working or open directory.
