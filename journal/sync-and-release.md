# Sync and release

**Problem.** R11 to R13 forbid several orderings between map changes, repairs, sweeps and restarts. Status must never be healthy
while a block lacks a copy, yet should stay healthy during a drain or a rebalancing, which can last days.

## Decisions

- **One goroutine per replica.** A new assignment cancels the goroutine's context, and the goroutine adopts the role only after its
  repair has returned. "A former member cancels its repairs" then holds by construction. A shared worker pool would need a lock
  per replica for the same effect.
- **A sync round beside the generation.** A restart from an old disk changes no member, so the generation cannot void earlier syncs,
  and raising it would make every client's routes stale. The row's version changes too often: three times per move. The sync round
  is raised only by events after which a member may lack a block unknowingly. A planned move does not raise it.
- **The newest member does the CRC check.** A replica that joined in this generation has verified every block on receipt, so a move
  needs no second read and no per-block record. In other cases that member scrubs its replica once.
- **A listing uses its first page's sweep state.** Restarting whenever a sweep falls between two pages could starve a large listing
  when cycles run every 2 s. The older state covers fewer transactions and a sweep removes only dead rows, so the pair stays valid.
- **Heartbeat sessions.** Boot IDs are random, so the leader cannot order them. A delayed heartbeat of an earlier process would
  register its old store and declare the new one lost. A single-use token prevents that, for one more round trip at start.
- **Downtime is logged coarsely.** Counted only in memory, a change of leader every two hours would postpone a three-hour
  `repair_delay` forever.

## What went wrong

The tests run real stores on the virtual clock of `testing/synctest`. At first no block was ever copied: the rate limiter took 0 as
"in the past", but a scheduler's origin is arbitrary and the virtual time was negative. The controller had the same assumption.

## Mistakes made on purpose

| change | test that failed |
| --- | --- |
| a joining replica adopts the sweep state before its rows | `TestR11JoinAdoptsSweepStateTogetherWithItsRows` |
| sync ignores its peers' tombstones | `TestR11SyncSkipsBlocksThatAreDeadOnAnyPeer` |
| a listing does not wait for the caller's generation | `TestListingFencesPutsOfTheEarlierGeneration` |
| a former member finishes its copy in flight | `TestR12FormerMemberCancelsItsRepairs` |
| a release survives a restart | `TestR13ReleaseDoesNotSurviveARestart` |
| an unlisted copy is deleted | `TestR13UnlistedCopyIsKeptAndRegistered` |
| no CRC check before a release | `TestR13ReleaseWaitsForACRCCheck` |

## On real processes

One run at default timers, with 6 block servers and 128 to 160 MiB in 64 KiB blocks, no client load, on an 8-core VM shared with other work:

| event | time |
| --- | --- |
| SIGKILL until unhealthy | 1.3 s, 1.4 s |
| two servers started with empty disks, until healthy | 1.2 s |
| one server started with an old disk, until healthy | 0.7 s |
| drain of one of seven servers | 4.6 s |

## A false `partitions_lost`

A change in the timing of rebalancing made `TestScenario09PlacementRevertedDuringStaggeredRestarts` fail in 9 of 30 runs. All servers
stopped just after a move began, and the new member restarted first. With no peer to list, it joined as if every disk were lost, and
the alert stayed until the next sweep. A member now waits while a peer that is down may have a copy. 20 of 20 runs passed.

## Clients' latency during a repair

`scripts/replace-disk.sh` restarts one of six servers with an empty disk as `mix` begins, so every store repairs on the one shared disk.
A first pair of runs at 250 publishes/s raised the p99 of publishes 3.2 times and that of reads 4.7 times. Steps are now 1 MiB instead of
4, and the pause after one grows with the clients' put rate. These are p99s of publishes and reads in ms, in runs of 3 s at 70% of the
peak of 1,025/s, on an 8-core VM shared with other work:

| round | healthy | repair, before the change | repair, after it |
| --- | --- | --- | --- |
| 1 | 30; 7.8 | 32; 8.1 | 34; 9.4 |
| 2 | 47; 17 | 284; 111 | 56; 19 |
| 3, saturated by the other work | 441; 355 | 2,062; 1,891, with failures | 1,696; 1,493, with failures |

So the target of 2 times held in the two usable rounds, but the evidence that the change causes this is weak. The repair took 6 to 10 s
either way, mostly after the load. A run on a 32-core VM did not settle it: we offered 950/s, and that VM's peak was only 550 to 900.
