# load-1 (= recorded-36): the cluster stayed collapsed after a restart under load

Status: fixed

Found by the `load` tester, a model.
Every client of a cluster with many clients whose processors were about 80% busy before its block servers restarted.

**Cause.** Measured with 2,000 clients on 8 cores: each client retried within its own budget, but together they repeated the whole
backlog of the outage at once. That doubled conflicts and lookups, while TLS handshakes took about 30% of the CPU time. The delays
caused hedges, probes and failovers, which opened more connections. Rewritten puts were only about 10% of all puts.

**Fix.** With 64 or more clients, operations that found no server or no leader resume from a paced queue on each client
(`blockio/backlog.go`), which new operations join for a minute while requests are slow. While handshakes are slow, a client
prefers connected servers and sends no probes (`blockio/congestion.go`). A small put that has failed three times reserves before
it sends, so further failures leave no copies.

| Variant | Publishes/s of 400, within 60 s of the restart |
|---|---|
| unfixed | 56; 152 |
| fewer handshakes, longer backoff | 190 |
| and paced retries | 302; 285 (43 if the catalog restarts too) |
| and paced lookups | 218 if the catalog restarts too |
| and deferred new operations | 331 after 40 s (362 if the catalog restarts too) |

In
one run of 300 s the rate stayed near 400, and the used bytes peaked at 11.2 GB and fell to 8.6. All runs had their stores on
tmpfs, on a VM with other load. recorded-35 and recorded-36 were not repeated on many machines.

**Test.** `TestBacklogOfAnOutageIsPacedOnlyInABusyCluster`, `TestSlowLookupDefersAnOperationOnlySoonAfterAnOutage`,
`TestGetOpensNoConnectionWhileHandshakesAreSlow`, `TestHandshakeDelayExcludesOneSlowServerAndTheNetwork`. The script passes.

**Cost.** An operation from the outage or the next minute can wait half of its timeout, or 5 minutes without one.
