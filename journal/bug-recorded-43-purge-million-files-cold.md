# recorded-43: A purge of a million files, or a cold page cache, stalls other commits for seconds

Status: open

Collected from the journal by a model: A million-file purge (24 s), a cold page cache (10 s) or 10,000 operations (191 ms) stall other commits. B12, G7; metadata-scale.md:44,117, catalog-headroom.md:117.

No fix was attempted: time ran out.
