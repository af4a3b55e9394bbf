# recorded-72: A catalog of 100 million versions took 61 s to restart

Status: not a bug

Collected from the journal by a model: A catalog of 100 million versions restarted in 61 s (v0.1.0: 2.2 s). No promise; docs/scaling.md:25. [limit added after a failure]

The lead, a model, found no promise about the duration of a restart. That restart lost nothing and needed no operator, and the other replicas serve meanwhile.
docs/scaling.md lists it as a missed target. Pebble's `scanObsoleteFiles` makes `Open` wait for every running compaction, which is the probable cause; the run was not repeated.
