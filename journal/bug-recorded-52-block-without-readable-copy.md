# recorded-52: A block without a readable copy stalls the drain of its server

Status: open

Collected from the journal by a model: A former member's unreadable, needed block stalls its drain. P15; suspect-records.md:16.

No fix was attempted: time ran out.
