# Forwarding catalog requests through proxies

## Problem

[The full-size baseline](full-size-baseline.md) collapsed because every client talked to the replicas: their packets grew with the
clients and with their retries. A prototype proxy removed the collapse, but forwarded everybody as the administrator, had no failover
and broke R7. [credit-windows.md](credit-windows.md) covers the flow control, and this entry the rest.

## How a request names its caller

| option | result |
| --- | --- |
| A `Forward` method that wraps the request | Rejected. It needs no change of the transport, but metrics, admission, the simulation's faults by method and its oracles would all see one method |
| Batches, as in the prototype | Rejected by the baseline: a batch answers when its slowest request has, and the median rose from 29 to 76 ms |
| The origin as a prefix of the frame's body, set from the context | Chosen. A proxy serves the catalog's own method IDs and never decodes a request. Making a method forwardable is one line |

The priority had to reach nodes of v0.3.0 harmlessly. They close the connection at an unknown frame kind, and a flag in the timeout would
lengthen it by days. They only repeat the request ID, so its top two bits carry the priority.

Calls stay unary and multiplexed, and pushes are long polls, so the simulation's `rpc.Caller` is unchanged. In the full-size simulation
(10,000 clients, 1,200 servers, 8 proxies, 6,000 commits and 46,000 lookups a second) the leader sends and receives 16,000 packets a
second and each follower 6,300. At four times the load they have 14,000 and 7,700.

## Trust

Two holes appeared only when the pushed membership was designed.

- A proxy that relays the membership could name itself as a replica, and then answer `proxy remove`, or hand a block server a sweep plan.
  Every node's certificate has the same DNS name, so TLS does not prevent it. Requests for a replica now refuse a proxy's certificate,
  and block servers take the membership from replicas.
- A proxy that relays revocations could withhold its own. Block servers watch those at a follower.

A proxy may claim the administrator for file operations, because mounts and benchmarks run as one. The allow-list keeps that from
becoming administration.

## R7

The proxy tracks whether a try may have been executed, for every method but the reads, so a wrong class in the allow-list cannot break R7.
Keeping a true refusal a refusal was harder than never inventing one. Three causes turned a commit without quorum into "unknown":

1. The proxy held the request until the client's deadline. It now gives up a quarter of the time, or 500 ms, earlier. The client does not
   resend in the last second, or the margins would shrink below a round trip.
2. During an outage the client moved to whichever isolated proxy answered first, and cancelled its request at the old one.
3. An idle proxy does not know yet that there is no leader, passes the probe, and had the same effect. Requests at a proxy that still
   answers are no longer cancelled. That costs those requests 2 to 3 s more if the proxy alone is cut off.

## Finding a working proxy

A timeout for each probe would move every client to the replicas whenever the clients or the proxies lack CPU time, which is the old
collapse. Probes are hedged instead: the first answer wins, and the leader is only the last competitor.

| found by | fault | change |
| --- | --- | --- |
| the simulation | a path that loses full packets passed the small probe for ever | probes carry 1,500 bytes each way |
| the simulation | a proxy that fails one method passed it too | an internal error ranks the proxy last |
| a tester | with all proxies silent, `--timeout 2s` always failed, and every command took 3 s | a request waits a quarter of its timeout at most, and silent proxies are saved as down |
| 160 cores at four times the load | waiting clients sent 2,900 probes a second | a passed probe doubles the interval, up to 2 s |

A new client could wait for the list of proxies before its first request. That would cost every command of a cluster without proxies a
handshake, and a second if a follower is paused. It sends its first requests to the replicas instead, and saves the list.

## The embedded proxy

The design had followers forward for clients without a proxy. Clients need the direct path anyway, for administration and for replicas of
v0.3.0, and forwarding would add a hop to every small cluster. So a replica executes direct requests itself, behind the same watch hub and a
bound on clients. The bound counts the clients of each second. A bound on connections would starve the rest for as long as the proxies are away.

In the full-size simulation, killing all 8 proxies at the target's load failed nothing. But every read went to the leader until it refused: 80,000
packets a second there, and 3 s outside the latency limits. A client that knows of proxies and has none now reads from a follower at once. The busiest
replica then had 37,000, and no second missed the limits (one run each).

## Pushes

2,000 idle clients made 4,000 requests a second. With `Watch` they make 14 without proxies and 16 with two, the nodes' own included.

**The first version measured 440, and deposed the leader.** The client's detector of silent nodes took the long poll for one and pinged
the follower. The follower answered "not the leader", and the leader took these redirects as evidence that clients could not reach it.
Long polls no longer count as silence, and followers answer pings.

The revocation topic carries only a version, and nodes then fetch the list after a read barrier. A pushed value could go back when a node
changes its replica, and readmit a user. The writers' kept bytes change with each commit, so only their leading four bits count.
The cost: a paused follower now hides a revocation from its block servers for up to 7 s, where polling took 2 s.

## Accepting connections

The throttle of 250 accepts a second for each core spent its tokens on dead connections in the backlog. A server now accepts at once, and half
of its cores may compute handshakes. A handshake gives up its slot while it waits for its peer, so silent sockets delay nobody. This has a
test, and no measurement of its own.
