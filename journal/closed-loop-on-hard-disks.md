# A closed loop is no overload

**Problem.** With 24 workers on six hard disks, reads had a p99 of 5 s where v0.3.0 has 0.4, and one failed after its timeout. A disk whose delay had stood above 100 ms for a second refused new reads at 150 ms and
retries at 40. In an overload that spends the disk on reads that can still be timely. But a closed loop starts a new read whenever one ends, so the queue never fell to 40 ms. A refused read waited for its eighth
retry, which competes equally, and the backoff reaches that after about 6 s.

All figures are from `test/harddisk` in virtual time. A closed loop is one run of 25 s (`-run Saturating -workers N`), or the range of three. An open loop is the mean of four runs of 8 s (`-run HoldsItsPeak -overload-rate R`),
whose standard deviation is about 1.4. Throughput was 10.4 to 12.2 publishes/s in every closed loop.

| when the limits apply; that of a new read | read p99 with 24 workers | 36 | 64 | timely operations/s at 5 times the peak |
| --- | --- | --- | --- | --- |
| v0.3.0: never, with the default timeout | 0.42 s | 0.51 to 0.58 s | 2.1 s | |
| after a standing delay; 150 ms | 5.4 s | | 20 s | 69.1 |
| the same; 280 ms | 0.50 s | 6.0 to 6.2 s | 12 s | 68.5 |
| the same; 300 ms, and retries from 150 ms up | 0.47 s | | 9.0 s | 66.1 |
| 280 ms, and retries compete equally while most new reads are admitted | 0.46 to 0.50 s | 2.2 to 2.6 s | 9.3 to 9.9 s | 68.0; 71.2 |
| only while most new reads are refused; 150 ms | 0.45 s | 1.4 s | 9.5 s | 67.4 |
| **the same; 280 ms (chosen)** | 0.49 s | 0.93 s | 10 s | 69.6 |

- **A higher limit only moves the concurrency at which reads starve.** The earlier proposal of 280 ms fixes 24 workers and not 36.
- **The signal must not sustain itself.** An earlier try began after 8 refusals in a second, and the refusals of the retries then kept it on. Only new reads count now. In a closed loop as many of them are refused as retries
  are admitted, so admissions soon prevail. In an overload they never do.
- The rule replaced the timer of the standing delay.

**Puts then starved instead,** for the same reason: with the reads' longer queues, the publishes' p99 rose from 1.3 to 4.5 s, nearly all of it in backoff. They got a detector of their own.

| a put's limit without an overload | publish p99 with 24 workers (v0.3.0: 2.4 s) | timely operations/s at 5 times the peak, in 4 to 6 means |
| --- | --- | --- |
| 1 s, and 0.5 s for a retry | 4.4 to 4.6 s | 67.2 to 68.9 |
| 2 s | 2.3 to 2.8 s | 64.2 to 66.8 |
| 2 s, and an overload begins after 3 refusals instead of 9 | 2.2 to 2.4 s | 62.2 to 66.6 |
| **1 s for both (chosen)** | 2.1 to 4.8 s | 64.8 to 69.5 |

With the last row, 36 workers have a read p99 of 0.67 to 0.81 s.

**The cost** is in a mild overload, where the queue now reaches 400 ms between two episodes. Timely reads fell from 70.7 to 65.4 a second at 1.4 times the peak, and from 70.4 to 67.6 at twice. The peak has 60.

**What remains.** With 64 workers the mean latency is beyond the reads' limit, and refusals are constant. The slowest reads then wait for their clients' retry budgets, which serve the newest first. In v0.3.0 the publishes wait
instead: their p99 is 14 s, against 3.5 s now.
