# store-20: Leader terms shorter than `epoch_interval` stop garbage collection without an alert

Status: fixed

A fixer, a model, reproduced a lead in virtual time: after 25 terms of 4 s, with epochs of 10 s, the status had no alert about garbage collection (G15).

**Cause.** Each term waited a whole interval before it ended the epoch. Retention, leases and the age behind `gc_stalled` all count epochs.

**Fix.** A replica sums the time for which it has led during one epoch. Time without a leader does not count, so an outage still expires no lease (C9).
While n replicas take turns, an epoch can last n intervals, and a restart loses a replica's sum.

A cycle still begins only in a term that lasts two poll intervals, at most 20 s. Shorter terms are a failure that delays reclamation (B5), and now raise `gc_stalled`.

**Test.** `TestTermsShorterThanAnEpochAdvanceItAndRaiseTheStallAlert` failed before the fix.

A tester, a model, killed or paused leaders and block servers 95 times in 4 minutes, with epochs of 200 ms: 1,495 commits and 849 reads were correct, and GC freed 1.5 GB; terms shorter than an epoch were not tried.

A new tester, a model, paused the leader 48 times in 110 s with epochs of 3 s, sometimes with a follower for longer than `lease_ttl`: two locks, an upload and an open deleted file survived.
