# recorded-63: Seed 509674 is healthy, but no leader answers

Status: fixed

Collected from the journal by a model.
The seed failed in the campaign on c5331fb and had not been replayed. On that commit it fails again: catalog-2 leads, and a new client alternates between
catalog-0 and catalog-4 for 30 s. That is the [stale hint of seed 502139](../simulation.md#failed-seeds-of-c5331fb), which ffec0e0 fixed.

To exclude a changed schedule, ffec0e0 was applied to c5331fb and enabled only from 18h59m46s, one second into the failing call. The client asked catalog-1, then
the leader, and the seed passed to its end. `TestStaleHintDoesNotExcludeTheLeaderFromTheSearch` is that fix's test. Nothing further was changed.
