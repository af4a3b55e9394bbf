# recorded-10: A power loss could damage a rewritten Raft log page, and `init` syncs no parent directories

Status: open

Collected from the journal by a model.
Recorded in the project's journal and documents. `init` now syncs the directory in which it creates a node's directory. No test
shows that. The log, the state and the stores already synced theirs.

What remains: the parent of `--dir` is not synced, and a record shares a page with its predecessor, so a disk that damages
unchanged bytes of that page loses acknowledged entries. That is a disk that discards synced data (E11). Aligning records would
multiply the size of a log of small entries by up to 20, and shrink its reserve as much. It was not attempted.
