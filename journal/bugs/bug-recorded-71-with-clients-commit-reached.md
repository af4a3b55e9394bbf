# recorded-71: With 10,000 clients, the commit p99 reached 5.9 s

Status: fixed

Collected from the journal by a model: With 10,000 clients the connection backlog did not drain (commit p99 5.9 s). `publish` fell from 2,000/s to 120-570/s after 8 s. B12; catalog-headroom.md:106, catalog-speed.md:44.

The lead, a model, started 10,000 clients of `bench catalog` at once, on 20 cores of a shared 32-core VM. At 2,000 commits/s, the p99 of successive 5 s
was 11.1, 7.0, 2.2 and 0.05 s, and 13.5, 8.5, 3.4 and 0.04 s in another run. The sampled errors were reads that the load generator did not start.
So that backlog drains. At 6,000 commits/s the p99 stayed at 14 s or more for the 20 s before recorded-68's faults. No profile was taken, and no fix was attempted.
The fall of `publish` was not repeated.

**No script.** The backlog is the CPU time of 10,000 clients that connect at once. A script would have to saturate the machine, and would measure its load generator.

**Fixed** by the proxies, which now take the handshakes. At full size, 10,000 clients that began 6,000 publishes a second at once had a p99 of 2.3 s in the first second, and of 350 ms from the sixth on. Nothing failed, and the rate
did not fall. They had connected before. `test/scale/simulation` starts them without a connection or a list of proxies, and requires the limits after 2 s.
