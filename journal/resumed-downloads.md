# Downloads that resume, and usage that can be attributed

## Resuming

A `get` killed at 90%, or repeated after a patch of one byte, downloaded the whole file again.

| option | verdict |
| --- | --- |
| A sidecar file with the version and the finished ranges | Rejected on paper. It must be synced in order with the data, and helps neither after a new commit nor with an existing copy |
| Patch the destination in place | Rejected: a reader or a crash would see a mix of two versions |
| Compare each local block with the digest in the tree | Chosen. One mechanism covers both cases, and nothing local is trusted |

The temporary file's name is a hash of the user, the mode and the destination, so a later run finds it without listing the directory.
It is reused in place, because a second copy of 270 GB may not fit. The cleanup of abandoned files ran before each download, and would
have deleted the files of other killed downloads in the same directory. It now keeps large ones for a day.

SIGINT and errors still remove the temporary file, as documented.

A patched slot has no digest. Downloading it to compute one cost an aged file its whole size for each comparison. A server now
sends signatures of 32 KiB chunks, 0.06% of the slot, and only the chunks and slices that differ are downloaded. That still reads the
server's disk. Deriving a slice's capability from the local digest would not, but works only if the local copy has no patch at all.

| 2 GB on a 32-core VM, three runs | network traffic | seconds |
| --- | --- | --- |
| a first `get` | 100% | 1.1 to 1.2 |
| over a copy, after one patch | 0.03% | 1.3 to 1.4 |
| after a patch in every block | 0.23% | 1.4 to 1.5 |
| that file after SIGKILL at 90.1% | 10.2 to 10.4% | 0.7 to 0.8 |

`put` does not resume within a file, because its blocks are garbage once its lease ends.

| option, not built | why not |
| --- | --- |
| take over the killed process's lease | needs its block counter on the local disk, synced before each put, or an ID names two contents (R1) |
| commit checkpoints as deleted entries | each counts in full against the user's uncommitted bytes, and none outlives `retention` |
| commit checkpoints under a hidden name | renders see a partial file, it counts against the quota, and nothing removes it |

## `du --exclusive`

Blocks are shared only within a family, so only the families below the path are walked: versions elsewhere first, then current
ones, then retained ones. A root is a read capability, so the catalog cannot give a user the roots of clones that they may not read.
Walking them on the leader would load its link, and leaving them out would overstate what a deletion frees. Such a request is refused.

| seconds on a 32-core VM, single runs | 10 files | 100,000 |
| --- | --- | --- |
| `du --exclusive`, which makes one request for each family | 0.05 | 17.8 |
| `put -r --dry-run`: new files; identical ones | 0.04; 0.06 | 0.8; 7.4 |
| `get -r --dry-run` | 0.05 | 4.3 |
| `put -r`; `get -r`, with half of the files excluded | 0.07; 0.06 | 10.0; 15.7 |
