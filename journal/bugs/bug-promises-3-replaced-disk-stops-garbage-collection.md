# promises-3: a copied state and a failed replica stop garbage collection

Status: open

Found by a tester, a model, who compared the documents with those of v0.2.0.
It breaks G7, O6 and G14. One replica copied the catalog onto an empty disk, and another was killed once the status was healthy.
No cycle completed in 85 s. `gc_stalled` pointed to `gc status`, whose `failures` was empty. Cycles resumed after `catalog remove`.

**Cause.** Since durability-3, `isConfirmed` needs two states that are no copies, or all replicas. With one replica down, no
comparison can end the mark, so the wait lasts for the whole outage, not for one pass.

v0.2.0 passes the script. The tester attempted no fix.

**Partly fixed.** `gc status` and `gc_stalled` now give the cause and the remedy (G14). `TestStatusHasTheCauseOfAFailedConfirmation` was
seen to fail without that. The wait itself cannot end within C17: the two running replicas have one state and its copy, exactly as in
durability-3, where that state had diverged and its sweep freed a current file.

**Narrowed.** While the comparisons confirm a copy, they pause for 2 s, or 8 times the hashing time, instead of 6 epochs. By extrapolation, a state
of 15 GB is then confirmed in 9 minutes instead of 4 hours. `TestCopyIsComparedWithoutTheUsualPauses` was seen to fail without that.
Cost: a ninth of a core on each replica for that pass. The script kills the replica before the first comparison, and still shows the bug.

**Test.** `test/bugs/testdata/promises/replaced_disk_stops_garbage_collection.sh`

A new tester, a model, erased a follower three times and killed the other about 12 s after each recovery, and `gc run --wait` completed each time.
