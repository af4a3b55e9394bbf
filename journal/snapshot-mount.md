# Mounting a snapshot

## Problem

A shot of 1,000 USD assets opened in 0.5 s from a local disk, and in 40 s from the mount, with 150,037 lookups. A snapshot never changes, so
all but the first call on each name can stay in the kernel. The aims were 1.5 times the local disk warm, with no request, and 4 times cold.

## Design

| option | judgement |
| --- | --- |
| The live handlers over another `namespaceReader`, with long timeouts | Not built. Each open would still be `OPEN`, `FLUSH` and `RELEASE`, with a search of `/proc` that alone took 90 µs. 4,000 files would cost more than the 0.25 s that the warm aim leaves |
| **Handlers of their own, which answer `OPEN`, `OPENDIR` and `FLUSH` with `ENOSYS`** | Chosen. The kernel then sends nothing for a cached name, absence, listing, symlink or page. The test repeats a walk while the mount's process is stopped |

The same handlers serve `.cowstore-snapshots` in a live mount, behind a router that goes by the node ID. There `ENOSYS` would disable a request for the live files too,
so files have handles. A node keeps no attributes, because the kernel may hold millions of nodes for ever. For the same reason a live mount releases a snapshot after
a minute without a call, and opens it again on demand: otherwise one `ls` would keep a removed snapshot's space until the unmount.

The first version of that reopened by the live directory's current path, and after a rename would have let the kernel cache "absent" for a year. It was found by
reading, and has a test.

Directories come from the live cache's package and method, with a view in the request. They are addressed by inode, which the catalog resolves through
the past locations. Samba's `shadow_copy2` parses a time from each name, so it has an index of its own. Two snapshots of one second share a name there.

## Measured

On a 32-core VM with the whole cluster and TLS. The second and third runs lost 288 and 784 CPU seconds to the host, and the third hit its timeout. The USD shot is in blocks of 64 KiB;
the others are from `scripts/benchmark-mount.py BINARY snapshot`. The peers' figures are earlier ones, from another such VM.

| measure | run 1 | run 2 | run 3 | aim |
| --- | --- | --- | --- | --- |
| the shot from the local disk, s | 0.58 | 0.64 | 2.17 | |
| from a snapshot, cold | 1.01 | 1.17 | | 4 times the local disk |
| warm | 0.63 | 0.64 | | 1.5 times |
| `stat` at depth 8 with its output, ms | 0.027 | 0.035 | 0.025 | half of MooseFS's 0.17 |
| `ls -l` of 10,000 files, cold; warm, s | 0.12; 0.04 | 0.21; 0.06 | 0.16; 0.04 | half of MooseFS's 3.1 |
| reading 1 GiB, s: snapshot; live | 0.57; 1.20 | 0.94; 0.95 | 0.91; 0.92 | |

Cold, the shot takes 16 catalog requests for 5,000 directories, and about 5,000 gets for the 8 MiB that USD touches. Warm it takes none. File data is not loaded ahead: the cold
aim is met without, and a render reads few of a tree's files. Cold means a new mount without a disk cache; the servers' page cache was warm.

## 2,000 clients

Each client made the catalog read the same 10,000 rows, so 2,000 nodes would have cost it 20 CPU minutes. A replica now keeps each subtree's copies, by snapshot, for every user
who may read all of it. With 100 clients of `scripts/snapshot-readers`, in three alternating runs after a restart on a heavily loaded machine, the catalog's CPU time
for each client fell from 587 to 628 ms to **22 to 26 ms.** A first measurement with serial `find` showed almost no gain, because it mostly counted the catalog's idle work.
A cache in the proxies would also save the catalog's bytes, but needs each user's grants there.

`scripts/snapshot-readers` walked the shot with 2,000 clients, on 12 cores of that VM, beside `studio` at 200 publishes and 1,320 reads a second:

| p99, ms | run 1 | run 2, with stolen CPU time | limit |
| --- | --- | --- | --- |
| publish: alone; beside them | 15; 42 | 37; 354 | 500 |
| read | 4; 19 | 9; **139** | 100 |
| half; all clients done, s | 18.6; 19.6 | 26.6; 29.4 | |

No request failed. `studio` covered the first 12 s. The clients read no file data, and `studio` ran far below its full size.
