# The idle leader and its leases

**Problem.** An idle leader must use under half a core. [It used 0.4](liveness.md) with 1,200 servers and 10,000 clients, but those clients had no leases. With the benchmark's `lease_ttl` of 30 s, 10,000 leases are renewed 1,000 times a second.
The default of 15 minutes gives 33. No full-size run had measured that: their idle phases had a backlog of purges, or full stores.

Renewals shared a log entry only while the previous one was in flight, which is a millisecond or two. So nearly every second renewal had its own round of the log: four packets each way, a sync, an apply and their wake-ups.

| 5 replicas, 32 proxies, 6 block servers, and 4,000 leases of 12 s; side by side on a 32-core VM at a load average of 68, one run | entries a second | the leader's cores |
| --- | --- | --- |
| before | 359 | 0.69 |
| a pause of 5 µs for each lease after each entry, up to 25 ms | 41 | 0.39 |

Two earlier runs of the old build had 441 and 591 entries, and 0.74 and 0.92 cores.

| rejected by reasoning | why |
| --- | --- |
| A fixed rate of entries | A program that clones from a snapshot sends its pins with one renewal after the other, and would get that rate on any cluster |
| A pause that grows with the last batch | Sixteen such programs would drive it to its limit |

There is no pause while other entries are logged: it would save no round, and the commits that share a packet with a renewal would wait for it.

**The cost:** from 5,000 leases on, a renewal on an idle log that follows another within 25 ms waits for the rest of that time.

**What stands in the way:** about half of the remaining time is one packet in and one out for each renewal. A proxy has 16 a second, so only a wait of over 100 ms would join them, and it cannot tell a routine renewal from one that a program waits for.
