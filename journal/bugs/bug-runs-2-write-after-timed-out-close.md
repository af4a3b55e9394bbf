# runs-2: A write directly after another process's timed-out `close` gets `EIO`

Status: fixed

The lead, a model, saw `TestSaveAfterTimeoutOfAnAppender` fail once at level 1, on a 32-core VM. It then passed 28 of 28 runs on 4 cores.

**Cause,** from the log and the code. Six closes timed out, probably those of the block servers that the test starts, which hold its descriptors until their `exec`.
The cluster was healthy about 210 ms later, and `isQueuedBehindTimeout` refused writes for 250 ms.

**Fix.** That refusal exists for requests that the kernel has queued behind the one that timed out. It queues none behind a close, so a close no longer starts the 250 ms.

**Cost.** In an outage, a request directly after a timed-out close waits for its own timeout.

**Test.** `TestOnlyRequestsThatTheKernelQueuesFailAfterATimeout` failed without the fix. The first test is unchanged.

A new tester, a model, wrote and appended directly after timed-out closes in four outages: no failed save was published, and each acknowledged append arrived once.
