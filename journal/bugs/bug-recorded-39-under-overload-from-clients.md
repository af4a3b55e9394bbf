# recorded-39: Under overload from 2,000 clients, most reads can fail

Status: fixed

Collected from the journal by a model: Overload from 2,000 clients leaves 12 of 67 reads/s (hard disks), or 7 of 12,409 (flash, before a load generator fix); slow gets on the servers are unexplained. O11, E33; overload.md:67. [limit added after a failure]

**Rerun**, by the block store's developer, a model, after load-1's second fix: six block servers on tmpfs and one `bench studio` process on 8 cores, for 20 s. A closed loop served 557 publishes and
3,709 reads a second. Offered 1,200 publishes/s with `--timeout 3s`, 32 clients got 714 and 1,846 within the latency limits, and 2,000 new clients got 316 and 513. So the bug still shows. No fix was attempted.

Four more runs with 2,000 clients alternated between the code before and after that fix, on a busy VM. They served 1,250 and 2,001 reads/s in time before it, and 2,354 and 282 after it.
That spread neither shows nor excludes a regression.

**No script.** In virtual time it does not show: `TestOverloadedClusterHoldsItsPeakAndRecovers -clients 2000` served 69 reads/s within the limits.
On real processes it needs saturated cores, and the runs above differ eightfold, so no threshold would be dependable.

**With [one retry policy](../retry-policy.md) and proxies** it is less severe, and still open. 2,000 clients offered 900 publishes/s with `--timeout 3s` to six block servers on 6 cores of a busy VM.
In three alternating runs, 2,453, 2,279 and 2,168 of 6,000 reads/s were in time, against 1,805, 1,778 and 1,243 in v0.3.0. A closed loop serves about 4,400 there.

**Fixed** by [admission at a saturated proxy](../proxy-congestion.md), the [limit on late requests](../draining-a-backlog.md) and the [block path's changes](../block-path-overload.md). At full size, 10,000 clients offered four
times the target's load, and 64,400 reads a second were served, 37,600 of them within 100 ms. That is 94% of the nominal rate, where the first report had 18%. The excess still fails, as it must.
The runs on six servers above were not repeated. `TestSaturatedProxyKeepsAdmittedOperationsFast` is the regression test.
