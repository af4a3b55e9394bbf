# Verified reads of a part of a block

**Problem.** A read of 4 KiB downloaded 4 MiB, and took 52 ms of a hard disk where the seek is 10. Slices also need a
capability for a part of a block.

## Protocol

`GetBlock` gained spans and ranges as fields, not a new method. A v0.1.0 server ignores them and sends the whole block, which
the client checks against its pointer and cuts. So reads have no branch on the feature level.

A range's MAC is the hash of the block's ID, length and digest with the span. The first version computed the expected MAC from
the stored length and did not compare the length in the request. A holder of a prefix could have called the block shorter, which
made the prefix look whole, and the `sendfile` path would have sent every byte. The test for that case passed, because it had also
cleared the MAC. Rereading the code found it.

## Chunk CRCs

| option | verdict |
| --- | --- |
| a table at the start of the record, or in the index | not built: a second seek, or 256 bytes in each row |
| independent CRCs between the chunks | not built: checking them against the block's CRC needs a combine step or a second pass |
| the running CRC after each chunk | chosen: the pass that verifies a put produces them |

A running CRC alone would accept another block's chunks, so each is masked with the digest and its index. A chunk of 64 KiB
adds 0.7 ms to a seek, and leaves blocks of 64 KiB in the old format.

| 4 MiB blocks | before | after |
| --- | --- | --- |
| scattered reads on 6 modelled disks, ranged requests in both; the roofline is 600 seeks/s | 113/s | 513/s |
| `render` from the page cache with TLS, against v0.1.0: opens/s | 36, 30, 36 | 354, 438, 629 |
| the same: ms of client and server CPU for each | 57.7, 56.7, 64.1 | 2.4, 2.7, 2.6 |

Real processes ran in turn, for 3 s each, on a shared 8-core VM at a load average of 30 to 50, so only CPU times are stable.

**The cost is in cached whole blocks,** which now leave in 64 calls of `sendfile` or `pread`. The table has the CPU time of
`read`, client and servers, relative to v0.1.0 in the same round.

| build | no TLS | TLS |
| --- | --- | --- |
| one write for each chunk | +33%, +29%, +26% | +9%, +10%, 0% |
| `TCP_CORK`, and TLS writes of 128 KiB (kept) | +16%, +4%, +22% | +3%, +4%, +7% |
| the same with chunks turned off | +9%, +7%, +11% | 0%, +2%, +5% |

Sending the trailers, and removing them in the client, would restore one `sendfile`. It was not built.

## Replica choice

The plan was a table of the delays that replies carry. With 10,000 clients and 14,400 disks a client's entry would be absent or
minutes old. Instead a request names the wait that it accepts, and a server that would exceed it declines at once with its delay.
The client tries the other members, and returns to the best. That costs up to three round trips, only when a disk has a queue, and
needs no state. A cached block is never declined, so the preferred member keeps its hits. It was not timed by itself.

Tree nodes have their own cache in each store, keyed by index row, so a swept node cannot be served. It was not timed by itself.

## Hedges

A new client expects 100 MB/s, so on a slow link it would hedge its first block twice. A hedge now waits while bytes arrive from
the server and no later get has finished. That was enough in the model. Real TCP over a 10 Mbit/s token bucket still sent 35.8 MB for
25.2. The likely cause is the pause after slow start's losses: once a first download tolerated a pause of 8 hedge delays, three runs sent
26.8 to 26.9 MB, at 93% of the link.

## Not reached

**`read` at 64 KiB** needs about 80% of the bare `sendfile` server of read-path.md. Client and servers take 142, 160 and (under
the profiler) 186 µs for each read, against 139, 155 and 151. The client's profile is flat: system calls 26%, the benchmark's own
check 16%, the Go scheduler 11%, allocation 7%, the CRC 4%. Nothing was tried.

**A mount without root** gets requests of 128 KiB. Its CPU time was 2.2 and 2.8 s/GB with those and 2.4 and 2.5 with 1 MiB, so the limit
is not CPU but probably how few the kernel overlaps. Replying from the download's buffer would save a copy that is 12% of the profile.
`FUSE_NOTIFY_STORE` could fill the page cache ahead, but can overwrite a concurrent write. Neither was built, and the loaded machine could not have timed them.
