# What takes the space, who causes the load, and when the cluster fills

**Problem.** `status` had one number for the used bytes. An operator could not tell whether deleting files, shortening the retention or ending a lease would help, and
`du --exclusive /` walks every tree from one client: 15 s for 64,000 versions, so days at the studio's size.

## Decision: attribute a sample of the stored blocks

Block servers draw blocks in proportion to their lengths. A block's ID leads to its family, and a walk of that family's trees finds the most permanent version that uses it.
The cost depends on the 8,192 samples and on the size of their families, and not on the size of the cluster. The method is in
[placement.md](../docs/internals/placement.md#space).

| rejected | why |
| --- | --- |
| counters in the catalog | it does not know what versions share, so a thousand clones would count a thousand times. They would also add work to every commit |
| totals from the GC's marking | most cycles mark only the families that changed, the result is as old as the cycle, and marking would need one set for each use |
| a sample of families | a few families hold most bytes, and the catalog does not know which |
| sampling in the command | built first. Under `studio`, whose families are large, a budget of 0.7 s gave no usable answer, and the whole estimate took 1.7 s. Each run began again |

So the estimate runs on the leader and outlasts its request. The leader lists the versions of the sampled families; block servers read the nodes.

## What was wrong at first

- Allocated bytes that no sampled block explained were counted as garbage. With small files that was 37 of 209 MiB just after a GC cycle: it is padding. It is now `slack_bytes`.
- The previous estimate was shown with its own margin. After `df` on an empty cluster and 10 GiB of writes, every part was 0 with a margin of 0. The margin now grows by the change of the used bytes.
  It does not grow when files are only deleted, so `age_seconds` matters too.

## Measured

Single runs of `time cowstore df` on one shared 8-core VM, with the stores on tmpfs.

| cluster | time |
| --- | --- |
| 12 servers, 50,000 small files, idle (sampling in the command) | 0.2 s; a fifth deleted gave 33 of 166 MiB retained |
| 6 servers, 200 files of 256 MiB, 1,755 versions, idle | 0.14 s |
| the same under `bench studio --rate 30`, at a load average of 200 to 300 | 0.4, 1.0 and 1.4 s, of which two showed the previous estimate |

At the studio's size, 8,192 families on hard disks will outlast the first request, which then shows only the totals.

## Days until full

The leader logs one sample an hour, and fits a line through three days. A sample counts three copies of each partition, so that a dead machine and its repair are no trend.
A fixed 85% would ring for ever in a cluster that is sized to run at 90%, and too late in one that grows by 2% a day. It remains for the first day, when there is no trend.

## `top`

Block servers, proxies and catalog replicas count by user and host only while a `top` is waiting. Otherwise a request pays one atomic load. Permanent counters were rejected because
20,000 hosts on 1,200 servers are up to 24 million series. With two users, `top` gave 128 and 16 MiB/s where their benchmarks gave 139 MiB/s in all.

## Open

- A version counts as retained until it is purged, even after it has expired.
- `df PATH` samples the whole cluster, so a tree below about 1% of it drowns in the margin. `du --exclusive` is exact for those.
- `df` is for administrators only.

## A second, at any size

The 1.4 s were a connection, a list of the servers and then a wait of 600 ms, one after the other on a saturated machine. The wait is now 500 ms from the command's start, at both ends. A large cluster's first request
had nothing to show within that time, so the leader also estimates after each hour without a request. That is at most two minutes of node reads on 16 servers. A new leader still begins without a result.

`scripts/time_operator_commands.sh` times the commands beside `studio`. On six shared cores at a load average of 60, with 16 servers of 3 stores, eight runs of `df` took 127 to 263 ms. With a rack down, one took 595 ms.

On 1,200 servers under 6,000 publishes/s, eight runs took 516 to 535 ms; `status` 88 to 306, `store ls` 55 to 91, `top` 2.7 s with its 2 s of counting, and a rack's maintenance 0.8 s. **Those eight showed only the totals:** the leader was minutes
old, and the first estimate outlasted their four seconds. Its walks have since become [cheaper](background-verification.md#at-1200-servers).
