# promises-6: a writer without a lock prevents the merge of two holders

Status: open

Found by a tester, a model, who compared the documents with those of v0.2.0.
It breaks L1 and L5. Three processes wrote different bytes. The second unlock gave `EBUSY`, and that holder's byte went to a conflict name.

**Cause.** This is the cost of the fix of mount-11: a draft is merged only if each of its writers holds a range.

v0.2.0 passes the script. The tester attempted no fix.

**Test.** `test/bugs/testdata/promises/unlocked_writer_prevents_merge.sh`
