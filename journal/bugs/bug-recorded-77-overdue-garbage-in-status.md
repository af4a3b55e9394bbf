# recorded-77: The status omits overdue garbage, and the simulation excused it

Status: fixed

A model that read the project's history found that b8b5f0e had weakened the simulation's health check twice, after 14 of 582 seeds failed.

**Overdue garbage.** Any start of a server or pause of the collector excused it for 12 hours. The oracle again excuses it only while the
collector is paused. The status had two gaps:

- It dated a replica's backlog by the row of the cycle that the replica last swept. A restore and `trust-disk` delete all rows, and trimming keeps 32,
  so the age began anew. If 32 cycles took less than the alert's threshold, a server that never swept raised no alert at all.
- The release of a cycle ended `gc_stalled`, even if that cycle had begun before a pause or mark of a day.

| option for a cycle without a row | result |
| --- | --- |
| Keep its epoch in the catalog or the sweep state | Exact, but a change of format, which would not help levels 1 and 2 |
| Always count it as overdue | Every cluster would be unhealthy during its first sweep after a restore |
| The leader remembers the last release that each server had swept. Without that, after 20 s, it assumes the cluster's age | Chosen |

`gc_stalled` is also raised while the newest released cycle began more than twice the threshold ago: 18 hours by default, or 24 with `retention`.

**Missing copies.** A stop of any server restarted every block's age. The first check was wrong too, because it took the outages of two holders at
consecutive samples for one. The oracle now follows each such block between samples, and fails if the status is healthy although fewer than
three servers have had an online copy within the allowed delay. It still finds the three real failures of recorded-64.

**Tests.** Both tests in `internal/catalog/gc/backlog_test.go` failed before the fix. They delete the row by trimming; only the simulation covers a restore.
The numbers of the 14 seeds were not recorded, so they were not replayed.
With the restored checks, seeds 600001 to 600250 passed, as did the 140 seeds from 601001 that finished on a later commit.

**Cost.** The status errs towards unhealthy. After a restore, a replica that missed the last earlier cycle, or any replica while the leader changes
during the first sweep, can raise `gc_stalled` from `gc resume` until it has swept.
