# recorded-81: The hung-disk test allows publishes of 8 s instead of 3 s

Status: fixed

A model that read the project's history found that 049b782 had raised the limit. The test has about 15 publishes, so their p99 is the slowest. With its
default seed, 2 of 8 runs exceeded 3 s. Other seeds showed a worse fault: 7.1, 8.1 and 15.1 s in 16 runs.

**Fixed.** A put had left a healthy store after 43 ms, and its next try reached the hung disk. No known partition lacked both. The put readmitted the first
store only after eight straggler delays, here 19 s, so it waited for a timeout. It now does so once the straggler delay and 1 s have passed, if no other route
is left. `TestPutLeavesAHungMemberForOneThatWasSlowOnce` failed before the fix, at 10.4 s. The retry budget still pays for the rewrite.

**What remains.** With the fix, 7 of 76 runs of 23 seeds exceeded 3 s, and the slowest took 3.9 s. No operation failed. A disk refuses new puts only after it
has hung for 1 s. Until then it announces a delay, of which a client allows twice, plus the straggler delay.

One attempt failed: with the larger of those two instead of their sum, and without the fix above, 2 of 12 runs still exceeded 3 s. Refusing puts that are
already queued might work, and was not tried.

`go test ./test/harddisk -hung-disk-latency` applies the original limits.

**Second attempt, not kept,** by the block store's developer, a model. In both slow publishes that were traced, a put waited for the hung member for three times its peers' latency
plus twice the announced delay, although both include the same queueing. With the larger of the two, now together with the fix above, 5 of 240 runs still exceeded 3 s: 3.1, 3.1, 4.3, 4.4
and 7.6 s. Without it, 2 of 24 did. The three long ones were not traced.

**Fixed on the server,** which alone can tell a disk that hangs from one that is busy. A queued put is refused once the disk has completed nothing for 1 s, and for four times the estimate of its running work. Each run has another seed.

| | runs over 3 s | median; slowest of the runs' slowest publishes |
| --- | --- | --- |
| before | 4 of 40 | 2.1; 4.8 s |
| refused behind a *write* that hangs | 5 of 210 | 1.1 s in the first 60; 4.7 s |
| behind any work, as unavailable | 0 of 400 | 1.0; 2.99 s |
| **the same, as overloaded** (kept) | 0 of 200 | 0.9; 2.65 s |

**Wrong guess:** that a put waits only for writes. In the traced run of 4.7 s no put was refused, which fits reads that held the disk. The error is `Overloaded`, because all disks of a shared host can pause together, and clients must then back off.
A put that runs at once, as on an idle disk, does no further work. `TestQueuedPutIsRefusedASecondAfterTheDiskHangs` fails without the fix. The run with modelled disks keeps its limit of 8 s by default, because it is not deterministic.

One of about 850 runs deadlocked in the test's own cleanup, which closed a store while a modelled read waited for the virtual clock. It now ends the delays first.
