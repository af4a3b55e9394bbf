# Overload on the block path

**Problem.** A proxy's window followed the delay of its own timers, so it saw only its own CPU time. At full size a proxy's host saturates in its tunnel. At four times the load the cluster served 82,500 reads a second, and
1,400 of them within 100 ms. On one machine, goodput was worst at 1.3 times the peak.

## The signal

The window now follows the median **transit time** of the proxy's gets: their latency without the time at the disk, which the server reports. That includes the proxy's link and run queue, and the block servers' run queues if most are saturated.
So block servers need no queue for their CPU time, which [could not be held across a disk's wait](retry-policy.md). Rejected by reasoning: a low percentile of the whole latency, which needs no new field, but
a seek and a transfer already exceed the target.

## A model of one proxy

`internal/proxy/blocks/fleet_test.go` has the production proxy and clients in virtual time, with a 64th of the target's load, 1,200 modelled servers whose hosts stall, and a link that carries 1.8 times that load. Lookups are
modelled as 10 ms and four messages. The load is four times the target's for 8 to 20 s. Each row is one run that includes the rows above it.

| change | reads within 100 ms, of the target's 625 a second | new reads afterwards |
| --- | --- | --- |
| a window of at least 2 MiB, and refusals after 1 s | 219 | p99 of 130 to 180 ms for over 12 s |
| at least 512 KiB, growing only while requests wait | 516 | normal after 2 s |
| refusals after 50 ms once shedding has begun | 857 | **p99 of 7 to 14 s** for over 5 s |
| shed operations resume one at a time | 949 | normal after 2 s |
| the window ignores two slow medians in a row | 891 to 924 | the same, with a p99 of up to 100 ms while the backlog drains |
| resumption at half the pace, newest first | 956 | a p99 of 36 to 49 ms from second 1 on |

- **A floor that is safe for the usual load is too high for an overload.** A read crosses the proxy's link ten times, so 20 reads in progress made each take over 100 ms.
- **Late refusals synchronize the clients.** In one second every client had several reads in the queue, so all were refused, paused and resumed together. The link was full, but in the pauses it served only late reads.
  Refusing early at all times had been wrong too: at the target's rate, stalls of 200 ms held clients back for seconds.
- **Tokens do not pace a backlog.** Each resumed lookup succeeded and refunded the next, so 15,000 operations reached the window within a second. Their refusals filled the link, and new reads were shed.
- At half the pace and oldest first, operations from just after the overload expired behind the backlog.
- Ignoring two medians costs a little goodput. Without it, one stall would cut the window to the mean concurrency, at which requests queue.

| wrong guess about the slow recovery | p99 of new reads with the change |
| --- | --- |
| every eighth retry competes with new requests | 9.3 s without that rule |
| the queue's bound turns retries into immediate refusals | 9.2 s with ten times the bound |
| the budget refunds too much | 8.7 s with a smaller refund and slower probes |

## Faults in that model

| case | read p99 | publish p99, without the commit |
| --- | --- | --- |
| each host stalls for up to 100 ms in every 2 s | 37 ms | 58 ms |
| a tenth of the servers are silent, from second 3 on, without the catalog's verdict | 36 ms | 92 ms |
| all servers were down for 5 s, from 10 s after their return | 35 ms | 47 ms |

Each proxy asks each server twice a second, so it finds a silent rack by its own hedges before the leader's verdict arrives. Proxies therefore share no other health state.

## A closed loop on saturated hard disks

[A later entry](closed-loop-on-hard-disks.md) has the fix.

`studio --aged` with 24 workers on `dev up --hard-disks`, for 25 to 30 s. Its reads had a p99 of 0.4 s in v0.3.0, and have 3 to 7 s since the disks' priorities apply with every timeout. A read that is refused at 150 ms
accepts only 40 ms on its retries, which a full closed loop never offers. The last column is `TestOverloadedClusterHoldsItsPeakAndRecovers`, which requires 62.

| delay that a retry; a new read accepts | closed loop: read p99 | open loop at 5 times: timely operations a second |
| --- | --- | --- |
| 40; 150 ms (kept) | 3.3 to 6.7 s in 9 runs | mean 68.7, 63 to 73 in 20 runs |
| 40; 280 ms | 0.59 and 0.65 s | mean 67.6, 63 to 75 in 10 |
| 100; 280 ms | 0.55 to 0.60 s in 3 | mean 68.8, **61** to 73 in 15 |
| 150; 300 ms | 0.60 and 0.66 s | 64, 65 and 69 |
| 40; 150 ms, applied only after 8 refusals in a second | 1.0 and 6.6 s | mean 69.0, **61** to 75 in 24 |

280 ms looks better overall, and is not adopted yet, because that test's margin is only two standard deviations and may shrink. It needs a measurement with less variance first.

That test failed 1% to 2% of its runs by that distribution, also before these changes (mean 69.3, standard deviation 2.8). A longer run is no remedy: **over 16 and 24 s the goodput is only 62.4 and 61.7,** because the disks
serve 70 reads a second of which 20 are late. Marking operations that waited in the client as late gave 71.6, promoting no retry 70.1, and shorter delays for puts 71.2, each with the same spread or more in 10 runs of 8 s. The test now applies its bounds to the mean of four runs.

## On one machine

With 500 clients, 30 servers and 2 proxies on 4 cores of a busy 32-core VM, goodput at 2 and 5 times the peak was 101% and 114%, 134% and 106%, and 79% and 75%, where 70% is required. **A mild overload still starts badly:** in
the first 5 s at 1.3 times the peak it was 42%. The cause is not established. By the code, the window starts wide and the first refusal takes 1 s.
