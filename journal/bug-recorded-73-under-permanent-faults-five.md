# recorded-73: Under permanent faults at 4 MiB, five of six clusters missed the read limit

Status: open

Collected from the journal by a model: `faults permanent` at 4 MiB missed the read limit in 5 of 6 clusters. O6; partial-failures.md:132.

No fix was attempted: time ran out.
