# The second full-size run

**The question,** written before any cluster was started: do the new catalog and admission hold `studio` at 6,000 publishes/s from
10,000 clients on 1,200 servers, and recover within 60 s of a power loss under that load? One VM cannot answer it. It has neither the
cores nor the round trips that broke the first run (many-clients.md), and its processes share one page cache. We can afford the run once.

## Design

| the first run's problem | now |
| --- | --- |
| Only 3 of 10 stores were on the volume that loses unsynced writes, which has 8 GiB | 200 machines of 2 cores and 6 stores, which is what 1 TB and its garbage need there |
| 47 processes missed the fixed start time or failed while filling | Processes wait at a rate of 0, and `prepare` can be repeated |
| Another rate needed new processes, and so new files | `bench --rate-file`. The same clients run from the warm-up to the peak |
| The catalog's logs were not fetched | One archive per host, and the report fails if one is missing |
| Latency logs of 46,000 lines a second | Each host reduces them to histograms by scheduled second, whose bucket edges include the limits |
| A rehearsal with a twelfth of the clients predicted nothing | It keeps all 10,000, each at a tenth of the rate, so a block server sees the full run's connections and handshakes. `bench catalog` adds the other 90% of the catalog's requests |

The ramp follows the power loss, because an open loop's backlog after the peak would spoil the time of recovery. `farm` reads 32 MiB:
250 clients share a machine of 32 GiB, and each may read 128 MiB ahead.

The rehearsal cannot show 90% of the merges, heartbeats and marking, a route table ten times as large, or tunnels between 245 machines.
