# Client fan-out or forwarding

**Problem.** A client that sends all three replicas uses its link three times.

Commit 5eaef54, which the next one reverts, sends one copy to a member that forwards the other two. `publish` at 64 KiB,
no TLS, two alternating 3 s runs on an 8-core VM with a load average of about 60. HTB limited the client's outgoing traffic.

| link | fan-out, publishes/s | forwarding |
| --- | --- | --- |
| 1 Gbit/s | 143, 144 (the link's limit) | 377, 234 (limited by the busy CPU; the link allows about 460) |
| loopback | 433, 242 | 532, 292 |

Forwarding is clearly faster on a workstation's link. The loopback figures are within that machine's noise.

**Fan-out stays, for its behaviour under faults and not for speed.** The prototype lacks three things:

- The client cannot tell which member failed or is slow, which put-failover.md depends on.
- A server holds request memory while it waits for another's, so full servers can wait for each other.
- A server connects to addresses that the client names, without checking them against the cluster map.

With those solved, forwarding should become an option for clients on slow links.
