# recorded-43: A purge of a million files, or a cold page cache, stalls other commits for seconds

Status: open

Collected from the journal by a model: A million-file purge (24 s), a cold page cache (10 s) or 10,000 operations (191 ms) stall other commits. B12, G7; metadata-scale.md:44,117, catalog-headroom.md:117.

The purge's 24 s were measured on a catalog that was saturated before the purge began. A later run, in
[metadata-scale.md](../metadata-scale.md), purged a million files at 6,000 commits/s, and the slowest commit took 39 ms. It was not
repeated. The cold page cache and the large commit remain, and no fix was attempted for them.

There is no script: a stall of seconds needs millions of files, which take too long to create.
