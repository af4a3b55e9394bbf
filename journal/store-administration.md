# Changing one disk of a running server

**Problem.** A failed store kept its files open and the cluster unhealthy until its server restarted with an edited configuration.
Among 7,200 disks one has usually failed, so the upgrade guide, which waits for `/readyz`, stopped at that machine.

## Where the list of stores is kept

| option | why not, or why |
| --- | --- |
| In the catalog only | A server opens its stores before it has contact, because they hold the witness record from which the catalog recovers. A registration that omits a store also declares it lost |
| A second file of additions and removals | Two sources for one list: a directory that an operator puts back into `node.toml` would stay removed |
| **`node.toml`** (chosen) | `renew-certificate` rewrites it already. It loses its comments. The file changes before the server acts, so a crash repeats the step |

The catalog records each store's directory and the operator's decision, so that `store ls` and `store remove` work while the server is
down. The directory is not part of the registration: a leader of v0.3.0 would have logged the unknown field at level 2. A store that
cannot be opened has no readable ID, and keeps the one that the catalog recorded for its directory.

The leader calls the server to close a drained store, instead of putting the order into a heartbeat's response: the call returns the
error of a configuration that cannot be written, which the waiting command shows. The server refuses while the store has a partition.

## Files that were tied to the stores of the start

The witness record, the revocations, the catalog's addresses and the copies of backups were written to directories chosen once. After an
unmount they would have gone to the root file system, and the next mount would have hidden them. They now follow the working stores, and
the witness record is copied before its directory is dropped.

## Limits

- Whether a *failed* store has a last copy is unknown, because it has left the map. `store remove` therefore needs `--force` while any
  partition of the cluster has no complete running copy.
- A disk that hangs keeps its files open until its operations return.
- The memory limit and the bound on queued puts follow the number of stores at the start.
