# recorded-45: A disk that hangs in an index lookup stalls its whole server

Status: open

Collected from the journal by a model: One disk hanging in an index lookup or `RWF_NOWAIT` read stalls its whole server. P9, E38; docs/placement.md:113, assumptions-review.md:108.

No fix was attempted: time ran out.
