# An independent test of `purge` and of the removal of stores

Both destroy something on request, so a tester who had written neither tried them through the CLI, on `dev up` clusters of 3 to 5 block servers on a saturated 32-core VM.
For `purge`, epochs were 200 ms, leases 10 s and GC cycles 3 s. Each case ran once. No acknowledged data was lost.

## Purge and retained bytes

| tried | result |
| --- | --- |
| `purge /p` beside `/p2`, `/p.x`, `/p0`, an outside clone of a purged version, and a restored directory | the siblings keep their history; after GC cycles the compared files are intact, and `verify --data` is clean |
| a file and a directory moved out, and a file moved in, before the purge | history follows the move, also that of a deleted file in the directory |
| a symlink below the path, as the path, and in its parents | not followed; the last exits 2 and names the target |
| a user with a write grant on `/`; an empty, relative, `..` or absent path | exit 5, 2 and 3 |
| a `get` of 40 MiB that stalls for 25 to 30 s while its version is purged, also with the leader and both proxies killed | the right bytes. The space stays until the reader ends, and is back 12 to 15 s later (174 to 47 MB, and 189 to 63 MB) |
| 3,000 files of three versions, with concurrent `restore -r` and `mv`, and the leader and a proxy killed; then a block server | the 2,200 live files equal an earlier clone. **The count was 4,752 of 6,800** (purge-2) |
| SIGINT, three times, then a fourth run | it finishes; every current file is intact |
| versions of 1 MiB under a quota of 2 MiB | the thirteenth is refused, and `purge` of the quota's path ends that. **A purge of a subdirectory does not** (purge-1); the refusal now names the remedy |
| a lower `retention`, alone and with another setting | exit 4 with the count, and no setting changes; accepted if it erases nothing, or with `--force` |

Deleted directories stay listed after a purge, and `restore -r` brings them back without their files.

## Stores and servers

| tried | result |
| --- | --- |
| `store add` of a relative path, a file, a directory with other files or without a parent, a path inside or around a store, a symlink to one, and a store of another server or cluster | refused with the cause |
| `store add` of a directory inside a store, through a symlink | **accepted; fixed.** Emptying the outer store would have deleted the inner one |
| SIGKILL and restart after `store add`, with a space, a quote and an accent in the path | the stores return with their IDs |
| `store remove` and `server remove` just after three of four servers were killed | exit 4 |
| `server remove` when the only other holder has just returned without the newest blocks | exit 4 |
| `store remove` of a **failed** store just after two other servers were killed, with 224 blocks under-replicated | **exit 0; fixed** |
| `server remove` of that store's running server | **exit 0** (stores-1) |
| `store remove` beside `server drain`, with the leader, a proxy and a destination killed | both finish, and `verify --data` is clean |
| removals down to two machines | the last exits 4 |

**The failed store.** Its check read the status summary, in which a killed server counts as up until its timeout. It now also requires, for each partition, a complete copy on a server that
answers a new ping, or an answer from every holder. Waiting for every server instead would let one unreachable server prevent all removals. With the fix, the same steps exit 4, and the removal
passes after the repair, also with a server down. The check is conservative: in that run, the one stored file was still readable.

Not tried: readers through a mount or Python, a file with more versions than a page, a drain that does not fit, and a disk that hangs.
