# runs-2: A write directly after another process's timed-out `close` gets `EIO`

Status: open

The lead, a model, saw `TestSaveAfterTimeoutOfAnAppender` fail once at level 1, on a 32-core VM. It then passed 28 of 28 runs on 4 cores.

**Cause,** from the log and the code. Six closes timed out, probably those of the block servers that the test starts, which hold its descriptors until their `exec`.
The cluster was healthy about 210 ms later, and `isQueuedBehindTimeout` refuses writes for 250 ms. No fix was attempted: time ran out. The test is unchanged.
