# recorded-43: A purge of a million files, or a cold page cache, stalls other commits for seconds

Status: open

Collected from the journal by a model: A million-file purge (24 s), a cold page cache (10 s) or 10,000 operations (191 ms) stall other commits. B12, G7; metadata-scale.md:44,117, catalog-headroom.md:117.

The purge's 24 s were measured on a catalog that was saturated before the purge began. A later run, in
[metadata-scale.md](../metadata-scale.md), purged a million files at 6,000 commits/s, and the slowest commit took 39 ms. It was not
repeated. The cold page cache and the large commit remain, and no fix was attempted for them.

With [three replicas and 100 million versions](../large-catalog.md#three-replicas-at-6000-commits-a-second), the slowest commit took 38 ms in the first 15 s of a purge of 10 million files,
22 ms beside a commit of 10,000 files, and 214 ms after the tables were evicted from the page cache. The VM's host may still have cached them.

There is no script: a stall of seconds needs millions of files, which take too long to create.
