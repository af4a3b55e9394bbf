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
