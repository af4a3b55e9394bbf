# health-11: A small upload over a very slow link never completes

Status: fixed

The health tester, a model, uploaded 200 KB at 64 kbit/s.

**Cause.** A server required 128 KiB in each 30 s, and the client saw no progress once the kernel had accepted its bytes.

**Fix.** A server's timeout restarts with every byte. The client counts the time in which the kernel's queue drains, and progress
extends a request by up to 4 hours instead of 5 minutes.

**Test.** `TestFrameMayTakeLongerThanTheTransferTimeout` and `TestBytesInTheKernelsQueueCountAsProgress` failed without the fix.
The script passes.

**Cost.** One timer update for each read of a large request.
