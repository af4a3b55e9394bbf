# What the fixes after v0.2.0 cost

Three alternating runs of fd9302c and f321e47 on a 32-core VM, without a warm-up. The host was contended in the second and third
pairs, in which the VM's processors waited for 87 to 634 s.

```sh
scripts/benchmark-mount.py bin/cowstore saves
BLOCK_SIZE=4MiB scripts/benchmark.sh "studio --concurrency 16 --duration 60s"
```

| measure | fd9302c | f321e47 | ratio of medians |
| --- | --- | --- | --- |
| `studio`, publishes/s | 77.2, 76.5, 70.5 | 85.4, 65.7, 65.2 | 0.86 |
| publish p99, ms | 681, 336, 659 | 630, 683, 774 | 1.04 |
| read p99, ms | 28, 41, 38 | 22, 40, 27 | 0.71 |
| new file of 1 MiB on a mount, ms | 16.2, 16.5, 18.7 | 19.3, 20.9, 18.7 | 1.17 |
| overwrite of 1 MiB, ms | 17.5, 17.2, 20.8 | 21.1, 24.1, 21.4 | 1.22 |
| new file of 16 MiB, ms | 141, 100, 123 | 108, 110, 120 | 0.89 |
| overwrite of 16 MiB, ms | 143, 100, 128 | 106, 127, 123 | 0.96 |

No request failed. `studio` was faster in the only uncontended pair, so its 14% may be noise. Saves of 64 KiB were not kept.
The largest costs are those of [uncached names](bugs/bug-names-5-slow-long-listing.md), and of small reads through a descriptor
that can write: 5,000 repeated reads of 4 KiB took 2 to 3 s instead of 0.03 s, in single runs on a loaded 8-core VM.

A later series, of `studio` alone, includes the padded Raft log. The processors waited for 5 to 226 s in each run.

| measure | fd9302c | 0db939d | ratio of medians |
| --- | --- | --- | --- |
| `studio`, publishes/s | 74.0, 64.1, 65.9 | 69.6, 82.8, 83.2 | 1.26 |
| publish p99, ms | 568, 765, 774 | 685, 684, 619 | 0.89 |
| read p99, ms | 37, 29, 24 | 30, 23, 22 | 0.81 |

No request failed. The two series disagree in direction, and no fix aimed at speed, so neither shows a difference.

A third series includes the last fix of load-1. The processors waited for at most 18 s in a run, and no request failed. It shows no difference either.

| measure | fd9302c | 983af22 | ratio of medians |
| --- | --- | --- | --- |
| `studio`, publishes/s | 74.0, 95.1, 76.7 | 95.3, 79.1, 76.6 | 1.03 |
| publish p99, ms | 742, 559, 691 | 630, 667, 658 | 0.95 |
| read p99, ms | 26, 21, 21 | 21, 20, 21 | 1.01 |
