# recorded-30: Moving a directory under another grant exposes versions that were deleted before finalizing

Status: open

Collected from the journal by a model.
Recorded in the project's journal and documents. Not attempted. Level 1 does not store the path of a deletion, and storing it
would diverge from v0.1.0. Hiding every such entry from users would take away their own history and deleted files during an
upgrade (U2). The exposure ends one `retention` after `upgrade finalize`.

Its script needed a running cluster of v0.1.0, and is in commit 0c21937.
