# recovery-13: After `trust-disk`, a former leader commits an entry that crashes every replica

Status: fixed

The recovery tester, a model, let a stalled former leader rejoin a new era and lead it. All replicas panicked at every start.

**Cause.** The leader's copy of the cluster map kept a server that the new era lacks, and the command that records downtime
dereferenced its absent row.

**Fix.** The copy is rebuilt when the era changes, and the commands on servers and partitions change nothing if the row is absent.
A catalog that has such an entry starts again.

**Test.** `TestMapOfNewEraHasNoRowsOfThePreviousOne` and `TestCommandsOnAbsentRowsChangeNothing` failed without the fix. The
script passes.

**Cost.** None. An earlier release panics on such an entry, so it cannot diverge.
