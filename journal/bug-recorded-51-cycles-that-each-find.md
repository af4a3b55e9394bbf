# recorded-51: 300 cycles that each find new, unremoved damage grow the sweep state to the message limit

Status: open

Collected from the journal by a model: 300 cycles with new, unremoved damage grow the sweep state to the message limit. B5; partial-failures.md:25.

No fix was attempted: time ran out.
