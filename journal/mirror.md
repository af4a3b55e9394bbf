# The mirror: one revision at a second site, with shared blocks

**Problem.** The only export was `get -r`, which turned 65 MiB of clones into 640, read everything on each run, and omitted deletions.
The destination must always show one revision of the source, need only plain grants, and receive no more bytes than the source stored.

## Steps between two views, not a replay of the log

| option | why not |
| --- | --- |
| replay each commit | The versions of one file form a chain, and each link costs several round trips of 80 ms. It needs every intermediate version, which `retention=0` does not keep. The first copy and an expired cursor need a second mechanism |
| `diff -r` against the present | Each page compares with its own present, so the result is no revision |
| **a step from one view of the source to a later one** | chosen |

A *step* has a position (what the destination shows) and a target, normally two snapshots of the mirror's own. The log only tells which inodes to look up in the two, so
an expired cursor costs a listing and nothing else. The log as a reader sees it is not enough: it hides the change of a file that has left the reader's grants since,
although the target has that change. So the catalog returns every changed inode, without paths.

One commit publishes a step, and a commit is bounded. After an outage the target is therefore a retained revision with few enough changes. Without that, a minute's
backlog at 1,000 changes a second would rebuild the whole show, during which a larger backlog forms.

## No map of versions

The first design kept a table from source versions to destination versions. It is unnecessary: the destination equals the position, so one path
in both gives a pair of equal trees. The destination's catalog has one row for a mirror.

## Copying a family, not a file

| option | cost |
| --- | --- |
| clone one base and write the differing ranges | Two clones with different patches: the second sends whole blocks to undo the first one's patch. Ten versions of one step that share a patch send it ten times |
| compare digests across the clusters | Nodes contain block IDs, so no subtree can be skipped: 1.3 MB of leaves for each patch of a 2 GiB file |
| a stored map of block IDs | The catalog keeps nothing per block, and an entry outlives its block |
| **walk the new trees of a family beside pairs of equal trees** | chosen |

The walk yields a map from source nodes and block ranges to those of the destination, which is valid because the pairs are current there until the fenced commit. What the map lacks is sent once.
The pairs are the file's own earlier version and that of the file it was cloned from, which the change log now records, or else every member of the family.

## Where unpublished data waits

A first copy takes days and must survive a kill, so it cannot be one open transaction. The options were a directory inside the path (readers see it), a sibling (it needs a
second grant), the trash (it expires), and a detached directory (no operation can address one). It is a reserved directory in `/`, which only commits of the mirror may use, under the
grant of the mirrored path. Workers commit contents there, so they need no channel to each other, and a restarted one skips what exists.

## Foreign changes

Reading the destination's log before each commit fails once that log has expired, and is not atomic. The applier instead flags the mirror's row when it stores a change below its path.
A cluster without mirrors reads one counter for each record.

## Workers

Workers could have been numbered (`--worker 2/4`), but then a dead one stalls the mirror. Locks would outlive a killed process by `lease_ttl`. So the destination's leader hands out
tasks from memory, and correctness never depends on that: every commit is fenced. Any `mirror run` joins, and there is no separate kind of process.

Dividing by family left one 300 GB file to one worker, and a kill repeated all of it. A subtree is a valid root of the same family, so a large file is staged as subtrees of 1 GiB with no new kind of object.
A large rewrite of a file that the destination already has, and the patches of one family in one step, still go to one worker.

## Where a step's time goes

With 80 ms between the sites, the lag is at most two steps: the one that is running, and the change's own. At 1,000 publishes/s a step sends about 45 MB, which is 0.36 s of the link. The first version, beside the source on a quiet
32-core VM, took 2.2 to 2.5 s:

| part | round trips, first | now |
| --- | --- | --- |
| read the row, list the destination's snapshots, claim the phase, commit the target | 4 | 1 |
| claim tasks, look up the references | 2 | 1 |
| the destination's nodes, if they are not cached; narrow capabilities | 0 to 3 | the same |
| put the data, the leaves, and each higher level (a large put reserves first) | 6 to 8 | 5 to 6 |
| stage, report, look up again, publish | 4 | 2 |

The rows are counted from the code. Each change was not timed by itself: the shared VM's load of 40 to 100 moved a step by more than any of them. Publishing fell from 284 ms to 100 to 190.
Beside the destination, the source's requests are the slow ones, and there are fewer: a step took 1.6 to 1.9 s. Overlapping a step's transfer with the previous one's would halve the lag, but a staged file
would then be a reference before it is published, across generations. That was not built.

## Mistakes

- **Starting tasks before claiming them** saved a round trip, on the belief that the worker which begins a step is the first to claim. With equal latencies another was, and both sent the same part. Only a worker that was alone in the last step does it now.
- **The holder search skips a directory whose parent has no snapshots below it.** A relocated snapshot breaks that premise, so its data could have been freed. This was found by reading, and a flag in the summary turns the shortcut off. No test fails without the flag.
- **A snapshot whose directory left the grants during a step** ended the mirror with a refusal, in 2 of 600 seeds.
- **Two snapshots of one deleted directory of the destination belonged at different paths,** after a comparison by path, and the mirror moved it back and forth for ever (1 of 300 seeds). It now copies one of them again.
- **Without the log, the root always counted as changed,** so a large step replaced the whole directory instead of one shot.
- **The test under faults was weak.** Of 13 deliberate mistakes, 8 survived its 8 seeds: it ignores directory times until the end, and a later replacement repairs earlier errors. A second test compares everything after each run, and with directed cases 12 of the 13 now fail.
- **Four workers first reached 2.5 links** with the stores on tmpfs. Touching that memory beforehand was tried in a run that the host disturbed, so the cause is not established.

## Not solved

- A snapshot of a staged copy holds its data outside any quota, because its versions' last path is in the staging directory. The staging directory itself is bounded.
- Each missing snapshot of a subdirectory is a step of its own, so 280 shots with one schedule delay the mirror by about 35 steps.
- `purge` at the destination does not reach the deleted staged files, which only an administrator can read, until `retention` ends.
- A comparison without the position reads the patched blocks that have no digest, over the link, and takes a rename for a new file.
