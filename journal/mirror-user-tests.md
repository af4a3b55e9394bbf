# The mirror, tested as an operator uses it

A model that wrote none of the mirror ran it between clusters of real processes (`dev up`, on a shared 32-core VM at a load of 160 to 260). The verdicts are model-labelled.
Most runs were followed by a comparison of both trees and their snapshots: types, sizes, modes, times, user and group IDs, symlink targets, extended attributes, and an MD5 of each file.
Files above 2 GiB were compared around each written range, and the tree of 48,000 files by its listing and one directory's contents. No file had wrong bytes.

| area | cases | result |
| --- | --- | --- |
| names and types | 14 unusual names, symlink loops, type changes, setuid, owners, negative times, a depth of 200, a sparse file of 1 TiB | equal |
| sharing | clone, `clone -r` to 48,000 files, rename, swap, clones through deleted or outside files, a replaced top directory | 0 bytes; a patch of 2 bytes sent 362 |
| restores | 4 kinds; `purge` at each site; moves out and in | equal, but all data is sent again (mirror-5) |
| large commits | 3,000 writes, 3,000 renames, 9 MB of attributes, a path of 4,096 bytes | an endless loop (mirror-2), and mirror-7 |
| snapshots | 80 of subdirectories; a schedule; expiry, removal, reuse of a name, deleted and moved directories | equal; omissions in mirror-8 |
| foreign changes | 14 kinds, each followed by `--overwrite`; 3 undone; a second source; nested mirrors | each is refused, a change with exit code 4 and its path; 2 of the 3 resume |
| grants and space | no, read, write and nested `none` grants; quotas at each site; a full destination; a lost block | clear refusals, but a deletion did not end them (mirror-3) |
| arguments | 14 paths and flags, 6 configuration files | clear errors; CRLF with a byte order mark works |
| expiry | an expired cursor; an expired `--hold`; `--max-lag` | 801 and 853 bytes for a rename, a clone and a patch; the alert comes and goes |
| workers | 4 at 5 MB/s each; a sparse file of 5 GiB with 3 kills | 23 MiB each in 5.7 s; nothing visible before the end |
| mounts at both sites | `cp -a`, `sed -i`, a swap, `git gc`, `truncate` under `--follow` | equal after each of 5 rounds |
| the guide's failover and failback | with snapshots and writes at both sites | the second site was reverted (mirror-1); mirror-6 |
| `catalog restore` | of each site | the destination's is repaired; the source's reverted the destination (mirror-4) |
| faults | two runs of 75 s with 3 workers, the second after all fixes: 23 kills and 10 pauses of workers; 15 of one node and 6 of a whole cluster | 956 reads saw 142 of 824 commits of 7 files, each whole and in order |

The first four [bugs](bugs) are fixed, each with a test that failed before. mirror-1 left the expected final state, and showed only in the count of bytes sent.
mirror-2 and mirror-3 need a refusal that lasts, and mirror-4 a restore; the randomized test has neither.

**Wrong guesses.** `mirror_lagging` seemed absent, because the check looked for the path, which an alert omits on purpose. A cursor did not expire with `retention=0` alone; it did with a shorter `lease_ttl` and `epoch_interval`.

**Not tested:** the rates and the lag over a slow link, network partitions, files with more than 620 MB of data, and `chown` through a mount.
