# recorded-75: One of 12 uploads failed beside one full store

Status: open

Collected from the journal by a model: One of 12 uploads failed on one full store; no rerun after the last fix (60d969c) is recorded. P19; partial-failures.md:52.

No fix was attempted: time ran out.
