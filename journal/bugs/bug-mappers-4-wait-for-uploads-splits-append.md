# mappers-4: The wait for uploads splits an append

Status: fixed

A tester, a model, found this regression from [recorded-50](bug-recorded-50-mixed-paths-starve.md) (M17). With paused block servers, a `writev` of 900,000 bytes waited between
two of its requests. After 5 s the timer committed half of the call, and a kill during the wait left that half for good.

**Fix.** The mount waits only before a call, or once that has appended 1 MiB. It drops the request of a thread that was killed during the wait. Cost: none.

**Test.** `TestWaitForUploadsSplitsNoCall` failed without the fix, and passes with it, as does the tester's script.

The tester repeated the kill and a pause of 7 s on the fix, and the `writev` arrived in one piece.
