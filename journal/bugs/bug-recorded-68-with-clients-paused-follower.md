# recorded-68: With 10,000 clients, a paused follower and a killed leader failed calls

Status: fixed

Collected from the journal by a model: A follower paused for 5 s caused 3,526 failures; a leader kill failed 3% of calls (fix untested at scale). O3, C5; many-clients.md:43,75.

A fixer, a model, did not reproduce it on 8 cores. 2,000 clients of `bench catalog` offered 7,700 calls/s, a follower was paused for 5 s,
and the leader was killed 10 s later. In that one run no call failed, and the rate held. It had the fix of recorded-42.

The lead, a model, repeated both faults on 20 cores of a shared 32-core VM, with the data on tmpfs. Each run lasted 45 s: the follower was paused at about 20 s,
and the leader killed at about 33 s.

| load | commit | failed calls |
| --- | --- | --- |
| `studio`, 600 clients, 200 publishes/s: the case of the 3,526 failures | before 3cf80f6 | none |
| `catalog`, 10,000 clients, 2,000 commits/s | before 3cf80f6 | 33,254; their times were not recorded |
| the same | after 3cf80f6 | none during the faults; 26,420 reads in the first 10 s, while the clients connected (recorded-71) |
| `catalog`, 10,000 clients, 6,000 commits/s | before 3cf80f6 | 1.4 million; the p99 was 14 s before the first fault |

**What remains.** The faults failed no call at a rate that the machine could serve. The full rate needs more than one machine.

**No script.** It did not show on one machine at any rate that the machine could serve.

With proxies, a killed and a paused leader failed no call at the full rate, in [two runs on many machines](../catalog-alone.md). They paused no follower.

**Fixed.** With blocks at full size, a killed and a paused leader failed none of 3.7 million operations. A silent *follower* at the full rate was tried only in simulation (`-fault cut-off-follower`), where no operation failed
or missed its limit. `TestReadsLeaveAFaultyFollowerAndReturn` is the regression test: its slowest read took 422 ms before [the new routing](../read-routing.md), and takes under 80 ms.
