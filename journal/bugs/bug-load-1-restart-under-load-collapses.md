# load-1 (= recorded-36): the cluster stayed collapsed after a restart under load

Status: fixed

Found by the load tester, a model.
It takes many clients, and processors that were about 80% busy before the block servers restarted.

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

The unchanged script passed three times of three with `RECOVERY_SECONDS=60`, after 40, 40 and 60 s. In one run of 300 s the rate
stayed near 400, and the used bytes peaked at 11.2 GB and fell to 8.6. The runs had their stores on tmpfs, on a VM with other
load. recorded-35 and recorded-36 were not repeated on many machines.

**At first, a cold start of all 2,000 clients at the full rate missed that bound.** Four runs served 315, 141, 39 and 59 publishes/s
after 60 s. Of the last three, two recovered after 100 and 120 s, and one was at 317 by then. An earlier variant had passed in one
run; the reason for the difference is unknown. A cold start is no outage, so the backlog queue did not pace it.
[recorded-35](bug-recorded-35-clients-that-start-once.md) has the later change and its runs.

**Test.** `TestBacklogOfAnOutageIsPacedOnlyInABusyCluster`, `TestSlowLookupDefersAnOperationOnlySoonAfterAnOutage`,
`TestGetOpensNoConnectionWhileHandshakesAreSlow`, `TestHandshakeDelayExcludesOneSlowServerAndTheNetwork`. The script passes.

**Cost.** An operation from the outage or the next minute can wait half of its timeout, or 5 minutes without one.

**Reopened: recovery can take over 60 s.** On 8 cores of a busy 32-core VM, the script with `RECOVERY_SECONDS=60` passed one of four runs of
0db939d's code: 217, 215, 341 and 307 publishes/s, after 392 to 397 before the restart. The earlier 762d099 passed one of two.
No run stayed collapsed. The script needs a whole machine for minutes, so CI does not run it.

**Second fix**, by the block store's developer, a model. Beside other load, those 8 cores sustained only about 240 publishes/s, so the diagnosis used `RATE=200`, at which they
were about 92% busy. A handshake cost about 3 ms of CPU time there, and the clients made about 50,000 in the first minute. Three things prolonged that:

- Up to 560 pings a second opened connections that no operation needed. About half came from `reportSilentNodes`, which pinged each server that had missed a call in the outage.
  Among many clients, one answered ping now clears that list. For 5 minutes after an outage, probes of many suspects are 20 ms apart for each client of the cluster.
- A client preferred connected servers only while its handshakes were slow, so it opened more as soon as they were not. It now does so for the whole minute,
  which a slow request with slow handshakes extends.
- The backlog drained at a fixed rate, and displaced new operations. A restart now uses the deferral of a cold start, and the gap begins anew after each deferral.

| Variant, at `RATE=200`, one run each | Publishes/s after 20, 40 and 60 s | Every node restarted | Cold start |
|---|---|---|---|
| before | 39, 119, 154 | | |
| one deferral for both cases, fewer probes | 62, 105, 141 | | 16, 140, 169 |
| and no pings of silent nodes, a minute on connected servers | 76, 152, 179 | 61, 140, 164 | 61, 148, 175 |
| and a doubled gap that halves at the usual latency (promises-9) | 77, 137, 168 | 88, 161, 189 | 78, 155, 187 |

A test also showed that a new client's put retried without a pause while all servers were down, because its gap was 0. The gap is now at least 250 ms during an outage.

`TestOneOfManyClientsPingsOnlyOneOfTheRestartedNodes`, `TestGetOpensNoConnectionSoonAfterAnOutage` and `TestOutageOfAllServersCausesFewRetriesAndProbes` failed without their changes.

**Result.** The final version also requires a fast request to be within 20 ms of the usual latency, and not of twice that. All runs had 8 cores, stores on tmpfs and `RECOVERY_SECONDS=60`.

| Machine | Case | Passed | Publishes/s after 20 s; at the pass |
|---|---|---|---|
| idle, 32 cores | the unchanged script, 400/s | 3 of 3, after 40, 20 and 40 s | 315, 322, 311; 397, 322, 392 |
| | every node restarts | 2 of 2, after 40 s | 242, 241; 392, 392 |
| busy and slower, 32 cores | the unchanged script, `RATE=200` | 3 of 3, after 40, 60 and 40 s | 100, 86, 101; 167, 180, 171 |

In three alternating runs each on the idle machine, fd9302c failed all, with 37, 235 and 82 publishes/s after 60 s, and ab063ef passed all, with 394, 394 and 388 after 40 s.

The slower machine did not sustain 400/s even before the restart, so the script stopped with a setup error there: at 253 to 318 publishes/s
in three runs, against 1 and 22 with the earlier code, of which the first had busier neighbours.

**Cost.** While requests are slow, a client's delayed operations resume up to a minute apart. For a minute after an outage, gets ignore the preferred member unless it is connected.
