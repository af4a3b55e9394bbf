# recorded-72: A catalog of 100 million versions took 61 s to restart

Status: open

Collected from the journal by a model: A catalog of 100 million versions restarted in 61 s (v0.1.0: 2.2 s). No promise; docs/scaling.md:25. [limit added after a failure]

No fix was attempted: time ran out.
