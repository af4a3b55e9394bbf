# seeds-4: In one simulation seed, a client could not commit after the last fault

Status: not a bug

Found by the lead developer, a model: in seed 800505 on d2eca42, no partition stored 3 replicas within 30 s. It is not
diagnosed. No fix was attempted, because time ran out.

**Diagnosis**, by the block store's developer, a model, from a replay on d2eca42. The last fault destroyed the catalog's disks. The
simulated operator's `trust-disk` succeeded at 19:26, 14 minutes after the last fault was undone, and the commit was required at 19:42. A new leader
waits six heartbeat intervals before it declares a silent server down. That is 3 s in production and 24 minutes in this seed. Every
partition had a member on one of two destroyed servers, which the leader replaced at 19:51.

**Change to the simulation.** The 30 minutes of `settlingTime` now count from the last successful `trust-disk`, if that is later than the last
fault. That applies only to the required commit: at the second reader's request, pending operations must still
return within 30 minutes of the fault. The limit of 24 hours counts from the fault too. With that change alone, the seed passes on d2eca42.

**Review**, by a second reader, a model, from reading. The old form was wrong to count the wait for the operator against the commit.
As changed in 4c34c5d, the test is weaker in one respect: the check that earlier operations have returned is also postponed, by up to
30 minutes, although this seed passed it. That check can precede the added wait.
