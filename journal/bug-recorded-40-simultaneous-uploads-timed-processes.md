# recorded-40: Simultaneous uploads at 9 GB/s timed out 52 of 396 processes

Status: open

Collected from the journal by a model: Simultaneous uploads at 9 GB/s timed out 52 of 396 processes; not rerun since ec6356b. O11; many-clients.md:100.

No fix was attempted: time ran out.
