# runs-1: The read p99 during a repair sometimes exceeds 500 ms on modelled hard disks

Status: fixed

The lead, a model, saw `TestStudioStaysWithinLimitsDuringRepair` fail in a full test run, with 513 ms. It then failed in 1 of 94 runs, with 502 ms;
their median was about 290 ms. No request failed. The test is unchanged.

A fixer, a model, traced the requests of that workload and of `TestPutsLeaveHungDiskForAnotherOfTheSameServer`. With about 80 reads, the p99 is nearly the maximum.

| a slow read waited for | fix, in `diskqueue` |
| --- | --- |
| A group of 24 MiB, because a put of 16 MiB joined one that was almost full | Such a put joins no group |
| A large put or repair read that took the next turn because its class had been idle | Classes are ordered by finish tag |
| A second group, or one that began after the read had queued for 200 ms | A read goes first after one group or 120 ms |
| A restarted disk that announced a fifth of its delay, and so attracted reads | The first 30 ms of work calibrate the speed |
| A hung disk whose announced delay fell while its reads waited | Elapsed time counts only against the running work |

Read p99 in ms, in traced copies of both workloads:

| version | runs of each | repair: median, maximum | hung disk: median, maximum | runs over 500 |
| --- | --- | --- | --- | --- |
| before | about 70 | 275, 446 | 298, 587 | 4 |
| without the 120 ms deadline | 320 | 243, 466 | 258, 528 | 2 |
| with it | 300 | 239, 443 | 255, 438 | 0 |
| final, with the two corrections below | 200 | 239, 442 | 258, 437 | 0 |

The runs are not deterministic, and the margin is 12%, so a rarer failure is not excluded.

**What failed.** Starting at a hard disk's speed made flash refuse reads. A deadline of 80 ms delayed puts by a second beside three readers.

**Two corrections.** A tester, a model, showed in virtual time that waiting puts gained unbounded credit and starved repair writes; the credit now covers one ticket.
And under overload, publishes within the limit fell from about 11.2 to 10.5 a second. A disk that sheds reads now keeps the former order: about 11.1, and at least 9.4 in 56 runs, against a limit of 8.1.

**Cost.** A burst of reads can delay a put by about half a second more. The slowest publish during a repair took 1.7 s.

**Tests.** Those of `read_latency_test.go`, and `TestPutsThatWaitBesideParallelReadsDoNotStarveRepairWrites`, each failed without its part of the fix.

A tester, a model, saw repair writes regain their former rate in virtual time (the starvation had not shown in 4 runs on real processes), and measured 155 MiB/s of reads beside 22 MiB/s of puts on three modelled hard disks, against 151 and 23 with fd9302c.
