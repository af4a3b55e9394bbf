# recorded-10: A power loss could damage a rewritten Raft log page, and `init` syncs no parent directories

Status: open

Collected from the journal by a model.
Recorded in the project's journal and documents. `init` now syncs the directory in which it creates a node's directory, the parent
of `--dir`, and the parent of each ancestor that it creates. The log, the state and the stores already synced theirs.
`TestCreateClusterSyncsTheParentsOfNewDirectories` was seen to fail without the sync of the parents, and the script that showed
that omission passes. Cost: one `fsync` for each new directory. A parent that the user may not read cannot be synced, and is skipped.

What remains: a record shares a page with its predecessor, so a disk that damages unchanged bytes of that page loses acknowledged
entries. That is a disk that discards synced data (E11). `recorded-10_torn_page_loses_commit.sh` zeroes the last page of every
replica's log, after a commit that no witness has stored. The catalog served without that commit in 3 of 3 runs, and kept it in the
control. Aligning records would multiply the size of a log of small entries by up to 20, and shrink its reserve as much. It was not
attempted: time ran out. The reader already skips invalid bytes between records, so padding may need no new format.
