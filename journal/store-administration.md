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

- A *failed* store has left the map, so at first `store remove` needed `--force` while any partition of the cluster had no complete running copy. One lost block would have taught
  the operator to force every removal. It now checks only the [partitions in the store's record](bugs/bug-recorded-23-loss-reads-as-outage.md), if those are known.
- A disk that hangs keeps its files open until its operations return.
- The memory limit and the bound on queued puts follow the number of stores at the start.

## Naming a slow disk

`store_slow` compared the last two puts of a store with the median store's mean. A put's latency includes its queue, and uploads avoid a slow store, or never reach a
full one, so the evidence was both noisy and rare. The disk's queue already fits a seek time and a transfer rate to all of its work, scrubbing included. Heartbeats now carry
that estimate for one block, and only a change of 25 ms causes one.

Six modelled disks under `studio` for 40 s and then idle for 20 s, in virtual time, one run each. The figures are the seconds of those 60 in which an alert was raised.

| first disk | publishes/s | put latency | with the service time |
| --- | --- | --- | --- |
| healthy | 6 | **2** (false) | 0; also at 8 publishes/s, which is above the peak |
| 3 times slower | 3 | 5 | 45 |
| 5 times slower | 3 | 20 | 49 |
| 5 times slower | 0.3 | 30 | 33 |
| 10 times slower | 3 | 34 | 59 |

Healthy disks were estimated at up to 94 ms against a true 52, hence the factor of 2.5. The slow disks' estimates fell by more than half during the sweeps after the load;
the model's index writes block no caller, which is the likely cause. The rule for puts stays for a disk that hangs or only syncs slowly, and now allows for the median service time.
