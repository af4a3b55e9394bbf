# Verification by the block servers

**Problem.** `verify` walks every tree from one client, has a server read each block, and starts again if it is interrupted. After a restore, garbage collection waits for it.
At the studio's size it would never finish. Nothing named the lost bytes of a file, or saved the others.

## Decision

Block servers walk batches of versions (`blockserver/survey`), and ask each block's holders in batches. There are two depths.

| depth | reads | finds |
| --- | --- | --- |
| index | tree nodes; data blocks are only looked up | every block that no running server has. That is the damage of a restore or of three lost disks |
| data | also each block | corrupt copies that no scrub has reached |

- `verify --lost` makes the index pass from the command, which only lists versions and hands them out.
- `verify --start` has the leader do that, first by index and then by data. The position is one row, logged at most once a second, so a new leader repeats at most 8 batches for each server.
  The index pass lifts the restore's gate on `gc resume`, because a restore corrupts no copy. An idle leader does nothing for it.
- A check that fails is repeated under a route that was fetched afterwards, and again while that route changes. Otherwise a partition that moves between two answers looks lost.
- A damaged version that was purged meanwhile is dropped, because its blocks may have been freed. No lease is held: one that lasted for days would pin the whole cluster.

| rejected | why |
| --- | --- |
| deriving the damage from the GC's marks | a mark names a block but not the versions that use it, and a damaged node ends its family's marking |
| a checkpoint file for the command | it ties days of work to one workstation, and that client's network remains the limit |

## Measured

Single runs, 12 block servers on one shared 8-core VM, stores on tmpfs, small files.

| versions | `verify` | `verify --lost` | `verify --start`, both passes |
| --- | --- | --- | --- |
| 50,000 | 3.6 s | 0.37 s | |
| 64,241 | 11.4 s | 1.2 s | under 4 s |

Neither hard disks nor the studio's size were measured.

## At 1,200 servers

The index pass had checked 1.37 million versions and 24.6 million blocks when its minute ended. A walk read 256 nodes at a time, and asked each store separately, so among 1,200 stores a request carried one or two blocks.
The cost was therefore that of about ten million requests, by estimate. Batches also ended at 1,024 versions, so a family of several thousand had its shared blocks checked several times.

100 servers on eight shared cores, with 39,919 versions of `studio` in 16 KiB blocks; one run each, on the same data. CPU time is that of all nodes, and for `--lost` includes their handshakes.

| | `verify --lost`: requests; CPU | `verify --start`, both passes | a whole estimate of `df` |
| --- | --- | --- | --- |
| before | 116,633; 39 s | 244,754; 79 s | 51,660; 22 s |
| batches of up to 8,192 versions that end with a family; 4 MiB of nodes at a time; 256 reads in a request | 21,793; 20 s | 43,586; 39 s | 11,424; 13 s |
| **32 MiB of nodes at a time** | 4,747; 14 s | 9,952; 27 s | 2,635; 9 s |

Blocks checked fell from 699,000 to 502,000. The largest process reached 237 MiB. With 30 servers stopped, the commands before and after, against the new servers, printed the same ranges for 38,113 versions: `--lost` checks the
damaged versions of a large batch again, 1,024 at a time, because they share the response's space.

## Open

- `--start` always covers the whole cluster, and `--status` has counts. The names come from `verify --lost`.
- `--lost PATH` omits the versions that only snapshots keep, unless `PATH` is `/`.
- `get --zero-lost-blocks` takes one file, and neither `--snapshot` nor `--at`.
