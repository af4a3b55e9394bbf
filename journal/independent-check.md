# The independent check of the promises

The check derives from the five promises and `docs/`; its author wrote none of the code under test. Unless noted, figures are from an
8-core VM shared with other work, at a load average of 30 to 130.

## What is promised, and what checks it

| promise | source | check |
| --- | --- | --- |
| A read after an acknowledged commit sees it or a newer version | promise 1 | porcupine, per pair of files |
| A commit survives while a catalog majority and one copy of each block do | promise 1 | the final read of every file; `durability_test.go` |
| A reader gets one whole version | promise 2 | the checksum of each block read, against bytes derived from the commits |
| Committed, pinned and pending blocks are never freed | promise 3 | long readers and slow writers across whole GC cycles |
| Space returns by the deadline, never early | promise 4 | no block 30 s after the last delete; lookups by version during `retention` |
| A refused commit never takes effect; `Resolve` settles an unknown one | promise 5 | each version seen must come from a successful commit |
| A multi-file commit is atomic | go-library.md | one step of the model |
| Strict, merge and rebase commits lose no update | go-library.md | each version against its predecessor and base |
| Errors have the documented classes | go-library.md | any other error is a violation |
| The cluster heals with no operator | placement.md, consensus.md | healthy, three intact copies, and no node exited |
| Only a confirmed leader answers; an unverified disk does not vote | consensus.md | lookups sent to every replica; scenarios 19 to 21 |
| Clocks decide nothing; full disks still read, delete and collect | promises.md | scenarios 8 and 14 |
| Failover times | consensus.md | `faults measure` |

Not checked here: the loss of unsynced writes; rename, restore and directory clones; catalog membership changes.
In a random run, a `lease expired` error is accepted without proof that `lease_ttl` had passed.

## Design

- **Injection.** A build tag in the node was the plan. Instead the tool runs the nodes itself and replaces three variables:
  Pebble's default file system, the dialer and the scheduler. The product has no injection code, and one binary is enough.
  The clock step reaches only code that uses the scheduler.
- **Network.** The first version wrapped `net.Conn`. The transport then began to need a real socket, so it became a relay in
  the dialing process. With a listener for each connection, it ran out of ports beside 100 block servers, and now uses a
  Unix socket pair. That change had another author and was reviewed as equally strict: the code that blocks and delays bytes
  is unchanged, and the connection to the peer is still TCP.
- **Search.** An outage makes thousands of lookups concurrent, and a plain register model can backtrack over their subsets.
  Version IDs never recur, so the model lets a version be replaced only after all of its observations.
- **Unknown outcomes.** The recorder resolves each one, so the checker needs no nondeterministic model.

## The check had two blind spots

Deliberately broken builds found them. Both broken builds are now caught.

| mistake | first result | cause | change |
| --- | --- | --- | --- |
| lookups ignore a failed read barrier | no violation | clients stay with the leader | a lookup goes to each replica every 50 ms |
| renewals carry no pins | 6 failed commits, no failed read | a popular file's blocks live on in its clones | half of the long readers open a private clone and delete it; each ends with a whole read |

## Results

Five random runs of 1.5 to 3 minutes, one with 5 catalog replicas, had no violation in 330,000 calls. Only one of them
ran after the two changes above. In each, the stores were empty 9 to 12 s after the last delete.

One trial each, with 16 closed-loop workers and 4 KiB blocks. No call failed. The rate varied from 45 to 82 commits/s with no
fault, so these trials say nothing about the 90% targets.

| fault | longest gap between commits | leader changes | commit p99 before / during |
| --- | --- | --- | --- |
| none | 116 ms | 0 | 188 / 221 ms |
| leader killed; paused; disk stalled | 591; 535; 1,180 ms | 1 each | |
| block server killed | 111 ms | 0 | 236 / 202 ms |
| block server paused | 92 ms | 0 | 189 / 190 ms |
| block server's disk stalled | 140 ms | 0 | 293 / 1,074 ms; with 200 clients, 157 / 502 ms |

The last row misses the target of twice the healthy p99. The likely cause is that the server still answers pings and sends
heartbeats, so each client has to find the stall with its own uploads.

## Full stores

Nine concurrent runs filled the 24 GB file system of a larger VM, and four clusters did not become healthy in 3 minutes.
In the three that were examined, the oldest swept cycle stood still for 60 to 100 s at a time, and then caught up. One store logged a
failed write of its index during a sweep. The first guess was a GC deadlock on full stores. With stores of 114 MiB on a file system
with room, GC kept up and the cluster healed under load. So the probable cause is the other clusters, which could take each
byte that a store freed, its ballast included. That was not reproduced.

The logs did show a defect: repair had the same space limit as uploads. A store that uploads had filled could not replace a
damaged block, and had to compete with them for whatever GC freed. Repair may now use half of the reserve
(`TestStoreThatRefusesUploadsStillRepairs`).

## The CLI, the mount and Python

`test/faults/interfaces` has another author, who also wrote the mount's handling of outages. Two clients of each kind overwrite
and read three shared files. One mount saves by truncation, and the other by rename. A version's first 8 bytes determine its
size and all its other bytes. `TestCheckRecordFindsEachViolation` shows that the checker rejects a stale, mixed, short or refused version.

One run of 3 minutes at commit 1443389, with seed 2, had 10 kills, 10 pauses and 9 kills of all nodes at once. In its 4,503 calls,
every file was linearizable, every read was one whole version, no refused write was read, and every error had a documented class.

| interface | reads | failed reads | commits | refused writes, conflicts included | unknown |
| --- | --- | --- | --- | --- | --- |
| CLI | 450 | 14 | 223 | 5 | 0 |
| mount | 1,194 | 13 | 449 | 143 | 2 |
| Python | 1,379 | 19 | 542 | 70 | 0 |

The CLI and Python clients resolve their unknown outcomes. `EIO` from `close` or `rename` counts as unknown, so for the mount,
promise 5 is checked only on conflicts and on errors before the commit. This test does not check promise 4.

A second run of 3 minutes, at commit 7877a31 with seed 3, also passed, with 11 kills, 11 pauses and 11 kills of all nodes.
Its 8,254 calls were 5,576 reads, 40 failed reads, 2,397 commits, 240 refused writes and 1 unknown outcome, on a mount.

## Two changed test expectations

Both were reviewed at commit 7877a31 by someone who wrote neither. Each test passed 10 of 10 runs.

- **`TestLastCopyOnARemovedServerIsRestoredWhenItReturns`, `NotFound` to `Unavailable` (7877a31).** It is equally strict: it requires
  one exact class, and fails with the previous `store/get.go`. The new class is correct, because the block still exists on the removed
  server. `Unavailable` is also accepted before the removal, so the class no longer distinguishes the two states. The checks of the
  `partitions_lost` alert and of the restoration are unchanged.
  The reviewer expected `NotFound` after the first sweep, and was wrong: a temporary assertion showed that the store still answers
  `Unavailable`, as it does for any live block that awaits repair. So the store's error class does not distinguish this loss from an
  outage, although go-library.md gives `ErrCorrupt` for a block with no intact copy. The client's error was not tested here.
- **`TestPatchesSurviveAChangeOfLeader`, 65 to 67 blocks (8b10f67).** It is equally strict: the count is exact, and the content check is
  unchanged. By formats/tree.md, 4 KiB blocks get fanout 32, so 64 data blocks need two leaves and a root.

## Two later checks of the failure table

- **A lost block read as an outage.** The suspicion above was right. The first read of a damaged copy turns its row into `missing`, which
  answered `Unavailable`, so the client never counted three denials. A synced replica now answers `NotFound` for such a row. The client
  still reports loss only if every member and former member of a fresh route says so three times.
  Seed 42073 then showed that this is not proof. Two copies were on stores that a failed fsync had taken out of the route, and the third was lost with
  an index. We first blamed the `missing` rows, and that fix left the seed failing: the rows were absent. In a partition whose members have changed, a
  replica now denies only a block that it has swept or found damaged.
- **Four stores and three catalog replicas on one ext4 file system of 868 MiB.** Filled by uploads, they refused clearly, served reads and
  recovered after a delete. Filled to the last byte by another program, they freed nothing in 25 cycles: the spool could not store a
  mark result, and only the index released the ballast. The spool now does too. `status` counts such a file system once for each store.
  The new test then failed in 2 of 20 runs, at `verify --data` on a healthy cluster. A rebalance was under way, and `verify` did not count
  the former member's copy. It does now.

## Timeouts of the deployment test

The test had timed out at load averages of 47 to 68. We could not reproduce that: 4 runs of the package and 20 of the guide alone passed,
the latter at load averages of 54 to 100. They took 29 to 110 s of the 180 s allowed, the longest at the highest load, and the slowest steps were
those that unpack the archive. CPU starvation is therefore the likely cause, but is not proven. The test now prints the time of each command.

## The check before v0.1.0

Its author wrote neither the product nor the checks above. Coverage profiles of 16 simulation seeds and of three fault runs showed which of the
paths added since eb16845 run under faults.

| promise | source | before | now |
| --- | --- | --- | --- |
| A follower's lookup is linearizable | promise 1 | both simulations, and the recorder's probes; no real library client | runs with 560 clients; the `overload` fault diverts the others |
| A commit that is refused as overloaded never takes effect | promise 5, go-library.md | not provoked in any fault run | the `overload` fault; a run at 1,500 publishes/s, in which the clients refused 610,343 calls |
| `MergeAppends` loses no append, and reports its offset | go-library.md | the simulation | also the recorder and the checker |
| A reader gets another copy of a corrupt block that was sent unchecked | promise 2, failures.md | no fault run had blocks over 64 KiB | runs with 512 KiB blocks; corruption without a restart; the first experiment below |
| A mount keeps a save that fails | mount.md | directed tests | also `test/faults/interfaces`, which does not distinguish a recovery name from a local copy |
| Sweeps from a peer's index, and puts without a lookup, keep R1 and R11 | promise 3 | both ran in the simulation and on real processes | unchanged |
| An abandoned cycle frees nothing, and its families are marked again | promises 3 and 4 | directed tests | the second experiment below; still not in the simulation |

### Experiments with modified builds

They are not in the repository, because each changes the product's code.

| change | result |
| --- | --- |
| Two servers punch a hole in one of ten blocks, concurrently with its `sendfile`. Random corruption had never reached a client in the profiled runs | 759 holes, 696 responses rejected by the clients' digest check, no violation, and three intact copies afterwards |
| The roots of every third cycle are disputed, in all shards or in all but the first | 40 simulation seeds abandoned 170 cycles, and passed |
| The catalog always prefetches, into a row cache of 4 KiB. The states of the fault runs are otherwise too small for it | 4 minutes, 46 faults, no violation |
| A follower answers before it has applied the leader's commit index | caught as `linearizable` in a run of 15 s |

### Runs that failed

- **Seeds 511 and 513 had 32 and 23 violations,** in the first runs with `MergeAppends`. The checker was wrong: it dropped a moved
  write's shift when it split the write into blocks. With that corrected, the same records pass. They were not rerun.
- **Seed 512 had no violation, but lacked the race `unknown_then_committed`.** It ran for 3 minutes at 6 publishes/s for each recorder, with
  large blocks. It does not count as a pass.

### The final campaign

docs/testing.md has the table. It ran on 2bcb914, whose product code is that of 346077f, and no run of it failed. The simulation took 17.1
core-hours on 14 VMs of 8 cores. Our time limit cut off the last 100 seeds of three VMs, and the same binary ran those on the 8-core VM.
The longest convergence took 10 h 10 min of the 24 hours allowed.

Seed 602 committed only 2.7 of the 20 publishes/s that each recorder offered, and 110,331 of its calls had no quorum. The load average reached 130 then.
Seed 604 has the same flags, and committed 14.9/s at a load average of about 60. CPU starvation is the likely cause; we did not profile it.

### Second readings

None found a defect.

| commit | what was checked |
| --- | --- |
| 1434b1e | It only turns some `NotFound` answers into `Unavailable`. The cost: after a member was replaced, a real loss can read as an outage |
| b0b445d | A prefetched row cannot hide a newer write: a load inserts into the cache generation in which it began. A queue cursor beyond a stale limit gives an empty scan |
| 4c6106a | The index is read after the request arrives, and leadership is confirmed by a round that starts later. A new leader still waits until it has applied an entry of its term |
| c8567d1, 4119a52 | The first changes only a reported count, and its test requires that the cluster stays unhealthy. The second only delays adoptions |
| 2657e96 | The model test is as strict. Its assertions are unchanged, and it still draws gaps, though only after a truncation. It trusts `AllowsGrowth`, so only the two new table cases reject a moved gap |

### The three skipped families

After the power loss of 1,200 servers ([many-clients.md](many-clients.md)), the first mark skipped 3 of about 1,400 families. A skip breaks no promise: the
family is marked dirty, and nothing of it is freed. The campaign skipped a family 5,431 times in 3,463 seeds, and every seed ended with exactly the live blocks.

Timeouts are a possible cause, but not the only one. With that run's settings, a server had 16 s to answer. The fetcher also fails at once for a server
that refuses the connection or that the leader lists as down, and for 144 s after one timeout, so its second pass over the holders adds little. Any mix of
these on the three holders of one node skips its family. Without the errors or a later cycle, **a lost tree node is not excluded**. The evidence against it
is indirect: the clean run on 200 servers, and the simulation's power losses. A later repeat, in many-clients.md, reproduced the skips without a loss.

A second reader of the checker's changes confirmed the fix of `clipWrites`, and found that an append after a concurrent truncation would have passed. The
checker now rejects it. Seeds 607 and 608 then passed, with 91 faults and 155 moved appends.

## The check of the changes since 810c2c5

Its author wrote none of them. The promises and their checks are those of the first table. Each run was made once, at load averages of about 20 to 60.

| run | commit | seed | size | result |
| --- | --- | --- | --- | --- |
| `faults run`, 5 minutes | dbd6c59 | 801 | 54 faults of 26 kinds, 172,205 events | no violation |
| the same with 512 KiB blocks and 64 clients, 4 minutes | dbd6c59 | 802 | 43 faults, 88,542 events | no violation |
| library, CLI, mount and Python, 5 minutes | dbd6c59 | 81 | 47 faults, 12,717 calls | no violation; all 404 failed saves of the mounts were kept |
| `faults run` after the last fix, ffec0e0, 3 minutes | fd79377 | 803 | 33 faults, 106,539 events | no violation; the space returned in 10.0 s |
| the four interfaces again, 3 minutes | fd79377 | 82 | 34 faults, 9,203 calls | no violation; all 222 failed saves were kept |

| promise | what seeds 801 and 802 exercised |
| --- | --- |
| 1 | 17,150 lookups during a commit, and 2,326 conflicts |
| 2 | every size and block read, and 4,878 lookups during a multi-file commit |
| 3 | 33,437 reads and 338 clones of versions that only a lease protected, and 219 uploads pending over a sweep |
| 4 | the space returned in 10.5 and 9.5 s of the 30 allowed; 2,090 lookups of retained versions |
| 5 | 4,609 calls without a quorum; of 570 unknown outcomes, 212 resolved as committed and 358 as refused |

These runs do not cover locks, quotas, backups or feature level 1. Seed 802 has the block size for forwarded puts and relays, but we did not count them.

In seed 81 the mounts failed 788 reads, and the other five clients 53. That is the mount's circuit breaker: after one timeout, of 3 s here, it refuses
calls at once until its probe succeeds. The refusals went on for up to 2.8 s after another client's first success.

### Directed faults

They ran once each on real processes at 6885c14, and found nothing. The scripts are not in the repository.

| subject | fault | result |
| --- | --- | --- |
| Freeing overwritten uploads | 504 transactions of random writes, truncations, flushes, adoptions, merges and `SaveAs`, with 16 KiB and 1 MiB blocks and `cycle_interval=2s` | 15 s later, a new client read each file equal to its model |
| Stores that open in the background | two of eight stores hang in their recovery, and five nodes are killed in turn | 160 more such transactions were correct; `status` reported the stores |
| Quarantine | a new block's first page is zeroed on all three copies, for two restarts and 24 s of GC; one page is then restored | reported as unavailable, then read correctly and repaired |
| A lone survivor's backup | the other two replicas are killed in turn, the second during puts; the survivor restarts | the restored catalog had all 38 acknowledged puts and the 508 earlier files |
| Recovery at level 1 | a cluster created by v0.1.0 loses every marker, and two of its three disks are rolled back | no leader; with one current disk back, it served the last commit |

The catalog's row cache, write buffer and read groups were only read. A read can join a group only before the group starts, so it stays linearizable.

### Second readings of changed tests

| test | verdict |
| --- | --- |
| `testTruncationBeforeLock` | **It has another specification.** A waiter opens with `O_TRUNC` and requests `flock`; the holder then writes `HOLDER-DATA` and syncs; the waiter writes `67`. A local file ends as `67LDER-DATA`, and the old test required the local result. Two mounts give `67`, and every call succeeds |
| `TestPutsLeaveHungDiskForAnotherOfTheSameServer` | **Weaker.** Publish p99 was 1.8 to 3.3 s in 8 runs, so 2 missed the former limit of 3 s. All 8 met the read limit that 049b782 dropped. Without its fix, the test still fails, at 15 s |
| `bench studio`'s check of a read | **Slightly weaker.** If a version's commit has returned and an earlier one has not, a read that lacks the earlier one passes. After a mismatch in that case, only the repeated read is judged |
| `TestOverloadedClusterHoldsItsPeakAndRecovers` | **Below the target.** At dbd6c59 it requires 70% of the peak of publishes, not 90%. Two runs reached 118 and 122% |
| The simulation's `replaceCatalogDisk` | Narrower: a powered-off machine gets an empty disk where nothing could reveal an old one. consensus.md states that limit |
| `TestPutsYieldToReadsAndThenRunAlone` | The same assertions, now within one user |
| `waitUntilLeaderless` | As strict: it only adds a wait. It takes a failed call for "not the leader", which can end the wait early but hides no failure |
| `TestFailedWriteIsNeverPublished` | As strict: 130 MiB exceeds the write budget of 104 MiB, and the assertions are unchanged |
| The row cache's equal hashes, and the `AddMissing` stack pattern | As strict. The product has one method of that name |
| The codec test's two further skipped maps | Both occur only in RPC messages, so their order is never stored |

044c440 then restored the read limit beside a hung disk, and raised the 70% to 90%. The other verdicts stand.
