# recorded-47: A snapshot that outlasts the retained log must be repeated

Status: open

Collected from the journal by a model.
Recorded in the project's journal and documents. Not attempted. The leader keeps up to 1.5 GiB of log in memory for a transfer.
Removing the bound would let a slow follower exhaust that memory, and serving the log from disk is a redesign.

The bound is now 3 GiB, about 20 minutes at 6,000 commits/s, and the ranges are scanned in parallel. At that rate a replica [joined with 100 million versions](../large-catalog.md) in 100 s on loopback.
A slow link can still outlast the log.

There is no script: over 1.5 GiB of log must be written during one transfer.
