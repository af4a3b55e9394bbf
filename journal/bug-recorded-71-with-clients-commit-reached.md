# recorded-71: With 10,000 clients, the commit p99 reached 5.9 s

Status: open

Collected from the journal by a model: With 10,000 clients the connection backlog did not drain (commit p99 5.9 s). `publish` fell from 2,000/s to 120-570/s after 8 s. B12; catalog-headroom.md:106, catalog-speed.md:44.

No fix was attempted: time ran out.
