# Packets between proxies and replicas

## Problem

Each VM's traffic passes a tunnel whose cost is per packet. In the second full-size run with blocks, the leader's host had 19,000 packets a second each way, and its smoothed round trip was 7 to 13 ms where
two followers had 2. Every follower's read waits for one such round trip, so the leader's packets set the *reads'* latency. 10,200 of the 19,000 were the proxies', for only 7,700 requests: with 64 proxies each
sends 120 a second, and a flush interval of a few milliseconds joins none.

## What was done

| change | measurement |
| --- | --- |
| The flush interval follows the latency up to 4 ms, instead of an eighth of it up to 1 ms | Simulated follower, 16 proxies before and 32 after: 10,600 packets a second, then 7,000 to 7,900. It gains the leader nothing at 64 proxies |
| Commits, merges and renewals wait up to 16 ms for the connection's next write, in both directions | Simulated leader, 64 proxies: **17,800 packets a second, then 10,800.** A publish's p50 rises from 19 to 40 ms, against a limit of 500 |
| A client delays its acknowledgements to a proxy again after an idle time | On loopback, an operation of two requests takes 5 segments instead of 6, and one of four 9 instead of 10 |

**A longer flush interval for all frames was rejected.** It would add 16 ms to each turn of a hot file, each lock and each commit of a sequential writer such as `tar` on a mount, whose rates are the inverse of that latency.
The proxy tells those apart without a new field: their client got an answer from the leader within the last 200 ms. In `studio` a client commits every 1.7 s, so about a ninth of its commits are spared by chance.
A frame also starts its own timer, where the interval is a token bucket, which joins nothing until the rate exceeds it.

## Wrong guesses

- That a proxy's 100,000 segments a second were its requests' packets. It makes about 3,500 calls a second and moves 160 MB/s, which the tunnel cuts into segments of 1,500 bytes. Only fewer bytes would help it.
- That the proxy's acknowledgement of a request was a segment of its own. It rides on the response. The last response of an operation still needs one, since Linux delays an acknowledgement by at most 200 ms.
