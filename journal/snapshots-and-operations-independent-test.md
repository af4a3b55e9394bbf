# Independent test of snapshots and the operator's commands

A model that wrote none of this code tested it against the guides and the promises, through the command line and Python. Each cluster was `dev up` with three catalog replicas, four or five block servers and
two proxies, on four cores of a shared 32-core VM. Settings were those of `scripts/scaled_settings.sh`, with 64 KiB blocks, and a longer `retention` where the past was read.

**No snapshot lost or changed a byte.** The faults were where snapshots meet the tools for damaged clusters, and in the inventory.

## Snapshots and the past

The random workload writes, patches, clones, renames, replaces, deletes, undeletes, purges, rolls back and clones from snapshots. It keeps its own copy of every tree, and compares all bytes. A `diff -r` must cover
each difference and name no absent path. The scripts are not in the repository.

| promise | sent | got back |
| --- | --- | --- |
| A snapshot is immutable | three workloads for 170 s: 750 snapshots, 714 purges, 272 rollbacks, over 100 GC cycles. The leader was killed 9 times, a block server 4 times and a proxy 4 times | 1,446 trees and 592 diffs were right, and no call failed |
| Also in a large family | beside that, 1,200 idle clones and 8 patched ones, with 147 snapshots, of which 10 were kept | 1,176 files were right. That a cycle deferred the family was not observed |
| Any moment can be read | one workload with `retention=1h`: 325 past times, 62 rollbacks, 28 of them undone | all right |
| A snapshot is atomic | six threads for 60 s: commits of four files, renames in and out, rollbacks, purges, and reads at the end of `retention=3s` | none torn among 80 snapshots and 353 times. Other times were refused as too old or purged. Open views outlasted their removal by 14 s |
| A rollback is one commit | the leader was killed 0.2, 0.5 and 0.9 s into one of 60,000 files | each exited 0 within 3.1 s, and `diff -r` was empty |
| A catalog restore keeps them | backup, changes, restore, `verify --lost`, `gc resume`, deletion and `purge` of the directories, 17 more cycles | all 82 were right. A later snapshot was gone, a removed one was back and expired, the schedule continued, and a later cursor exited 4 |
| Their space returns | removal of all | `df` fell from 53 MiB to the 3 MiB of live data within 10 s |
| An upgraded cluster has them | trees written by v0.3.0, `upgrade finalize`, two workloads for 75 s | 571 trees were right. One time was wrongly refused: see below |
| Grants and quotas apply | a reader and a writer, moves across their grants, a revoked schedule owner, nine snapshots of 8 MiB under a quota of 10 MiB | as documented |
| Bad input changes nothing | about 30 names, times, cursors and schedules, and 28 Python calls | clear refusals. Some of Python's wrong types get the bridge's JSON error as their message |

## The operator's commands

| sent | got back |
| --- | --- |
| `server maintenance` of a second block server of four, and of a second replica | exit 4 with the reason |
| a server stopped in maintenance, beyond `repair_delay` | nothing was copied until the maintenance ended |
| `repair pause`, then `repair limit 2MB/s` for 27 MiB | nothing moved, and then 2.0 MB/s |
| the disks of three of four servers emptied | `get --zero-lost-blocks` wrote the original with zeros in exactly the ranges of `verify --lost` |
| about 45 inventories: encodings, line endings, separators and mistakes | the same nodes or the line of the mistake, except as below |

## Faults

| fault | state |
| --- | --- |
| `verify --lost DIRECTORY` omitted lost versions that only a snapshot keeps, although `verify DIRECTORY` checks them | fixed: both use one listing |
| Such a version could not be salvaged: `--zero-lost-blocks` excluded `--snapshot`, and `--version` does not find it. `df` of its path exited 3 | fixed |
| A snapshot taken between `upgrade finalize` and the next commit counted as a commit of level 2, so earlier times were refused | fixed |
| A spreadsheet cell `"/srv/d1, /srv/d2"` became one store, and `/srv/d2#old` kept what the deployment guide's loops drop as a comment | both are refused |
| `repair limit 100Mb/s` meant bytes | refused as ambiguous |
| A purged version in `restore -r` got a hint about destinations | fixed, without a test |
| `verify` omits a snapshot's version just after `purge` | [fixed](bugs/bug-snapshots-1-verify-omits-version-after-purge.md) |

## Surprises that were left

- After `restore -r`, earlier snapshots no longer follow the directory's renames, and a rename can give one path two snapshots of one name. The guide now says so.
- `restore -r` makes its user the `owner` of every entry, as `clone -r` does.
- A quota's refusal advises `purge` and deleting files, also when snapshots hold most of the bytes. It does say how many.
- An inventory may nest one store's directory in another's.
- A time up to a minute in the future reads the present.

Not tested: the mount and Samba, a million files, `reader_snapshot_limit`, maintenance of a whole rack, and `log --follow`.

## A whole rack, and `top`

A second model, which had written none of it, tried these on 5 replicas, 12 block servers and 4 proxies in four racks, under `studio` at 30 publishes/s. Each case ran once. No request failed or was wrong.

| sent | got back |
| --- | --- |
| maintenance of the leader's rack, which has two replicas | leadership had moved when the command returned, after 0.9 s |
| maintenance of a second rack | exit 4, with the replicas that the majority would lack |
| the rack stopped for longer than `repair_delay`; then the leader too, and started again | nothing was copied, also by the next leader |
| a server of another rack stopped | its blocks were copied, and the rest stayed postponed |
| `top` with two users at 30 and 5 publishes/s; with the rack down | 388 and 45 requests/s in that order; 395 for the first |

| fault | state |
| --- | --- |
| `status` advised removing the replicas and the proxy that were in maintenance, and those alerts displaced others | fixed |
| Any node in maintenance silenced `CowstoreUnhealthy`, the only rule for critical alerts such as `commits_stalled` | fixed |
| Without a leader's status, `top` counted only the replicas, and did not say so (found by reading) | it warns |
| `df` printed "0.0 days" for minutes | fixed |
| After an election, the capacity and the used bytes omit the servers that are down | left: only their heartbeats have those |
| `top --by host` names addresses, and `lease ls` host names | left |
