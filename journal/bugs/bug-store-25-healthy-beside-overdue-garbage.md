# store-25: After a long catalog outage, the status is healthy beside overdue garbage

Status: open

A fixer, a model, saw seed 1307690 of ab063ef fail with "the status is healthy, but ... server-0 holds garbage block ... past its deadline" (D3).
The oracle reported no loss.

**Cause.** Every age behind `gc_stalled` counts epochs, and no epoch ends without a leader. Old or empty catalog disks, and network faults during `trust-disk`,
stopped the catalog for most of the run: after 26 h 20 min, the epochs summed to 2 h 53 min. No cycle had been released and the oldest garbage was
over 24 hours old, but the alert's threshold is 9 hours of epochs. A new cycle had been marked, and was in its `grace_period` of 1 hour.

**Narrowed.** Epochs must not count an outage, or it would expire leases. From feature level 3 on, a cycle therefore stores the leader's time. Once the newest released complete cycle is 24 hours old by the calendar,
`gc_stalled` is raised as a warning, and the next cycle defers nothing (`TestCatalogOutageOfADayRaisesAnAlertAndEndsTheDeferrals`).

The warning leaves the cluster healthy, so the oracle, which is unchanged, would still fail those seeds. A critical alert would make every cluster that was off for a weekend, or whose clock has stepped, unhealthy for
up to `cycle_interval` and `grace_period`, with or without garbage, and no operator could shorten the second.

It showed in one run on real processes: with `grace_period=18s` and `cycle_interval=2s`, a new cluster whose catalog was stopped for 62 s was then healthy
with no completed cycle. There is no script, because the outage must exceed the alert's minimum threshold of 1 minute, and a script has 30 s.

Seed 1309443 has the same cause: after 24 h 50 min, its epochs summed to 7 h 43 min.
