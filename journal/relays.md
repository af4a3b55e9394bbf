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
should cost about 5 s, for a bound near 77%. The next section has the causes of the rest.

**A wrong guess.** Loads were keyed by block. A review found that two members which relay in each other's trees then wait for each
other until a timeout. The key now includes the depth.

## Filling the links

Each server's rate every 2 s, and a log of the clients' requests, showed three causes. The machine's load and the hedges, which we had blamed, were minor.

1. A relay sent about 50 responses at once, so a copy for its child got a fiftieth of the link, at each level. Deep relays were silent for longer than
   their timeouts of 6 to 10 s. A third of the requests to relays timed out, and 15% more bytes were downloaded than read.
2. A member knew only the servers that share a partition with it. One or two of the 12 links stayed nearly idle.
3. Round robin in three overlapping trees gave some relays several shares, and the last 10 s used three links.

The roofline is 16.8 s for the readers' bytes, 0.6 s for the copies and about 2 s to fill the tree: 86%. Single runs, on 8 cores at load averages of 13 to 30:

| design, cumulative | share of 12 links | with a server killed | downloaded per byte read |
| --- | --- | --- | --- |
| before | 29%; 48% | 26% | 1.14 |
| a send queue that copies bypass, and pings instead of timeouts by depth | 47% | 59% | 1.02 |
| heartbeats list all servers of a small cluster, and a reader takes the shortest of three queues | 85% | 73% | 1.02; 1.04 |

The second row removed the waste but not the imbalance, which depends on the run's placement. The two changes of the third were not timed apart.
A fixed window would leave a fast link idle behind slow readers, so it grows while responses take under 500 ms, and a response leaves it after 1 s.
Its test showed that a lone reader's three tickets name one relay, so a request now names the relay to avoid.

With that, three runs of the unchanged script gave 78%, 75% and 79%, and with a server killed 73%, 64% and 75% of all 12 links. No read failed.

## At the target size

1,200 servers with one modelled disk each, and clients that start within 10 s, in virtual time. To save CPU time, these runs used a build that memoizes the
CRC of a 4 MiB block, which takes no virtual time. "Alone" is one reader with cold caches, a lower bound for readers of separate files.

| clients, file | failed | alone | median | slowest | disk reads of the file |
| --- | --- | --- | --- | --- | --- |
| 10,000, 128 MiB | 0 | 0.34 s | 0.11 s | 0.38 s | 2.03 |

10,000 clients with 1 GiB, and 2,000 with 4 GiB, had not finished after 270 s of one core each. The model keeps every copy in memory, so 20 GB would need over 80 GB.
