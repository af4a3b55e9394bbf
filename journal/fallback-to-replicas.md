# Falling back from proxies to replicas

## Problem

In the first full-size run with blocks, the cluster never recovered from a power loss. The catalog had a leader 4 s after its hosts had started. But
for the remaining three minutes that leader had 15,000 sockets, 240,000 to 360,000 segments a second and up to 20,000 waiting requests, and the proxies
answered 32,000 to 45,000 requests a second with "no leader".

1. While the hosts were off, every client had found no proxy and turned to the replicas. Each had a connection to all five within 10 s of their start.
2. Their backlog and their watches filled the 96 MB that the leader's transport gives to requests, at 4 KB each.
3. A connection's reader waits for that memory one request at a time, in one FIFO. A proxy with thousands of requests got the same turn as a client with one.
   Its `RegisterProxy` timed out after 30 s, and the leader answered 3 `AwaitCredits` a second, against 100.
4. So the proxies reported no contact with the leader, which did answer the clients, and by the rule for isolated proxies those stayed away.

**The simulation had recovered in seconds,** also at full size. Its network has no request memory.

## Changes

| change | what it does by itself |
| --- | --- |
| Other nodes have their own request memory | Removes step 3, and so the loop. `TestClientsThatHoldAllRequestMemoryDoNotBlockAProxy` |
| A client without a proxy sends one request per 0.5 ms times the cluster's leases, until one is served | 2,000 clients a second arrive, which is the rate of handshakes that the run's leader showed. A backlog looks for a proxy twice a second meanwhile |
| `ReportUnreachable` goes through the proxy | A cut rack had added 1,700 sockets to the leader, and the collapse 1,000 such requests a second |

**The cost:** when all proxies of 10,000 clients die, the clients now need up to 5 s, and as long again for their leases. A small cluster waits milliseconds.

| rejected | why |
| --- | --- |
| Replicas refuse most direct clients while proxies are connected | A refusal costs the same packets and handshake, and would delay the first requests of clients that have no list yet |
| A small window for direct requests | A commit that waits for a turn would hold it. A window also bounds no rate |
| Never fall back while proxies are registered | Their loss must cost only time |

## A returned rack deposed the leader

The simulation found this in 2 of 7 runs, once it had TCP's backoff. After a rack returned, the leader's connections to it stayed silent for up to 6 s,
while a follower's new ones worked, and the leader resigned for reaching fewer servers. A connection that has had three retransmissions in a row
is now closed when its last call gives up. The next 16 runs had no election. `TCP_RTO_MAX_MS` was rejected: it needs Linux 6.15, and would
retransmit needlessly when a saturated host's round trip exceeds it.

## The second full-size run

The cluster recovered: the leader's queue was empty 20 s after the loss, and the reads' p99 was 180 ms again after 53 s. The publishes' was still over 20 s when the phase ended after 62 s.
But every client had still connected to every replica. A restarted proxy refused all users, probes included, until it had fetched the revocations, which needs a leader.
It now passes probes and forwards meanwhile, since the catalog checks revocations itself. That change has not run at full size.
