# Relays

**Problem.** All readers of a new file ask the same few links. In a simulation of v0.1.0, 88% of 10,000 timed out.

| question | rejected, by arithmetic | chosen |
| --- | --- | --- |
| When is a block hot? | A request rate: 6 a second fill 200 Mbit/s, while the `read` workload on flash makes about 30 without harm. The server's whole queue: it is long under any saturation, where relays only add traffic | Four unsent responses of that block |
| Who picks the relay? | The client, which would need every server's address and liveness | The member, among the peers that its heartbeats already name. It signs the path, so a client cannot choose what a relay calls or caches |
| Where does a relay fetch? | From the member: 11 relays and 4 blocks take 7 s at 200 Mbit/s, of an ideal 17 s | From its parent in a binary tree, or the next ancestor |
| How many? | Always 64: 11 GB in transit would need 590 MB on each of 1,200 servers | One for each 4 readers up to 16, then one for each 32 up to 64 |

Concurrent reads of a whole block share one disk read, and only then is the block cached. Short reads that the page cache answers
inline are never redirected.

**Measured.** In virtual time, 1,000 clients within 1 s (the target's arrival rate) on 100 servers: no failure, the slowest 1.47 times
a lone reader, 1.98 disk reads of the file. That took 40 s of CPU, so the full sizes were not run.
On real processes the ceiling is 300 MB/s, and three copies allow 75. Two runs gave 146 and 102 MB/s, below the target of 180, at load
averages above 60 on 8 cores. The second downloaded 14% more than it read, probably in hedges. With a server killed it was 65 MB/s, and no read failed.
The tree's store-and-forward start
should cost about 5 s, for a bound near 77%. The cause of the rest has not been isolated.

**A wrong guess.** Loads were keyed by block. A review found that two members which relay in each other's trees then wait for each
other until a timeout. The key now includes the depth.
