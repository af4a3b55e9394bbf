# store-12: A new segment takes the ID of an absent one

Status: fixed

A tester, a model, listed it as a lead, and the block store's developer, a model, showed it in a test of the store. The newest segment file was absent for one start,
after a crash or with the index lost. The next put created a file of the same name. Putting the old file back then replaced the new one, and its blocks were gone from that store.

**Cause.** The next ID was the highest that the index or the directory knew, plus 1.

**Fix.** The first segment of each start, except in a new store, skips a random number of IDs below 2^32. A returned file is then indexed by the rebuild of backups-3.
IDs always had 64 bits, so no format changes.

**Test.** `TestIDOfAnAbsentSegmentIsNotReused` failed without the fix. There is no script.

A new tester, a model, went back to v0.1.0 after the IDs had jumped; a put, a sweep and `verify --data` passed.
