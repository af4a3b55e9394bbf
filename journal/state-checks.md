# Detecting a divergent catalog replica

**Problem.** A replica that lacks one version row makes the mark omit a root, and the sweep then frees live blocks. Replicas must be
compared at one log index, without stalling commits, at 100 million versions (about 15 GB of rows).

| option | cost | result |
| --- | --- | --- |
| Hash the whole state | 60 s at the measured 250 MB/s, holding a snapshot | Rejected. Replicas batch the log differently, so they have no snapshot at a common index |
| Keep a running hash of every write | a read of the old value for each write, on the commit path | Rejected. It also misses damage to rows at rest |
| Hash a few rows inside a command | unbounded over a run of deleted rows | Rejected |
| A command saves a checkpoint, and an RPC hashes one range of it | 6 to 9 µs in the apply loop; 0.25 to 0.27 s for 64 MiB outside it | Chosen |

Only the chosen option was built. The figures are from an 8-core VM shared with other work.

A checkpoint in the middle of a batch is a Pebble snapshot from before the batch, under a copy-on-write clone of the batch's pending
writes. Splitting the batch instead would have stored an applied index without its Raft term.

A rolling comparison takes hours to come round, and a cycle is released after one, so it cannot keep a divergent replica from
supplying roots. Each page of roots and each sweep plan is therefore confirmed by another replica. Those inputs do not depend on the
log index, so no checkpoint is needed. A page's end does depend on it, because newer versions count towards the page size, so the
leader sends the range and not the request alone.

One confirmation is required, not a majority: a learner that is catching up would otherwise stop GC.

A divergent replica is not stopped or wiped automatically. If a defect made the majority wrong, that would destroy the only right copy.
