# load-2 (= recorded-38): Merging writers to one file starve

Status: fixed

The load tester, a model, ran 200 merging writers on one file. One committed, and the others waited for seconds.

**Cause.** The winner's strict commits voided each batch of the others, and only a committed batch marks the file as contended.
The combiner took a turn only if another writer had one.

**Fix.** A batch that repeats undecided patches takes the turn on its path, and keeps it until it ends, even if folding outlasts
the usual limit of a turn.

**Test.** `TestFastWriterDoesNotStarveABatch` failed without the fix. The script passes.

**Cost.** A strict commit to that file waits for one batch.
