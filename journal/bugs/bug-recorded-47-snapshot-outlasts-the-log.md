# recorded-47: A snapshot that outlasts the retained log must be repeated

Status: open

Collected from the journal by a model.
Recorded in the project's journal and documents. Not attempted. The leader keeps up to 1.5 GiB of log in memory for a transfer.
Removing the bound would let a slow follower exhaust that memory, and serving the log from disk is a redesign.

There is no script: over 1.5 GiB of log must be written during one transfer.
