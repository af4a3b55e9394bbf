# recorded-33: A faulty client can commit missing blocks, and so stop the reclamation of its own files' family

Status: open

Collected from the journal by a model: A writer of a family's oldest file can stop its reclamation with an unreadable tree; any writer can commit missing data blocks. B5; user-limits.md:36.

**Attempt.** The clients' developer, a model, extended the leader's verification of foreign trees to every strict commit of a user: it read each new node, and looked up
each new data block in a server's index, before the proposal. The script passed. Three alternating runs of `bench publish`, with 1 MiB files and 16 KiB blocks on four shared cores of a VM:

| caller | publishes/s | catalog CPU seconds in the run |
| --- | --- | --- |
| administrator, not verified | 697, 708, 492 | 3.5, 3.3, 3.2 |
| user, verified | 510, 447, 439 | 4.6, 4.7, 4.1 |

It was not merged. Every user's commit would depend on the catalog's reads from block servers, and hold one of the leader's admission slots meanwhile, so slow block servers could stall
all commits (B12). That comes from reading: a simulation with the change timed out on an overloaded machine, and so showed nothing. The attempt also did not cover merges,
or the wait for the verification of a large new file. The bug needs a faulty client, whereas that risk needs only load.

**Considered again at feature level 3, and not coded.** Stores could sign receipts, so that the catalog reads nothing. A receipt for the root proves only the root. To cover the tree, a store would have to accept a node only with
the receipts of its new children, so a publish would write its levels one after another: a round trip for each, on the main job's path. A proxy cannot vouch for a tree either, since large and direct puts bypass it.

**Two ways to limit the harm, neither coded.** The collector cannot treat a node that no replica has as a leaf: a server that returns may bring it back, and its children would be gone. It could free the family's *later* garbage,
because a version references only blocks of transactions that closed no later than its commit (R6). But a tombstone would then have a gap for each skipped family, which changes R10, R11 and the stores' format.
