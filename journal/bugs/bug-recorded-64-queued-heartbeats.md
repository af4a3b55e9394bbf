# recorded-64: The status is healthy although a block has two copies

Status: fixed

Collected from the journal by a model.
Five of 10,000 simulation seeds failed on c5331fb, and were attributed to the oracle. The proposal to restart a defect's age when the leader resumes was not
adopted: three of them are a bug.

A leader that resumed from a pause processed the queued heartbeats of a server that had died meanwhile, and reported it as current for three intervals.
When a session resumes after a silence, its server now counts as current only after another heartbeat, at least half an interval later.
A new session needs none, because opening it takes a round trip.

All five were replayed on c5331fb, with the [exact check of missing copies](bug-recorded-77-overdue-garbage-in-status.md):

| seeds | without the fix | with it |
| --- | --- | --- |
| 504935, 505093, 505381 | fail | pass; the requests and their times are identical up to the former failure |
| 503183, 504450 | pass: they were two outages of different holders | pass |

`TestQueuedHeartbeatsOfAStoppedServerDoNotMakeTheStatusHealthy` failed before the fix. The placement tests' setup now sends heartbeats while it waits for
a large cluster to stop growing; its silence had been such a pause.

**Cost.** After a pause or a partition, the status turns healthy one heartbeat later, by default 0.5 s. Routing and repair are unchanged.
