# recorded-30: Moving a directory under another grant exposes versions that were deleted before finalizing

Status: open

Collected from the journal by a model.
Recorded in the project's journal and documents. Not attempted. Level 1 does not store the path of a deletion, and storing it
would diverge from v0.1.0. Hiding every such entry from users would take away their own history and deleted files during an
upgrade (U2). The exposure ends one `retention` after `upgrade finalize`.

Its script needed a running cluster of v0.1.0, and is in commit 0c21937.

**Considered again for level 3.** No new format helps, because the missing fact is the path at a time that has passed. `upgrade migrate` could stamp each such row with its
current path, which would cover later moves, but not earlier ones, nor a cluster that v0.3.0 has finalized. No release from v0.4.0 on writes such a row. Not built.
