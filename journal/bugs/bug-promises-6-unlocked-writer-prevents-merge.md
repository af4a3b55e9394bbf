# promises-6: a writer without a lock prevents the merge of two holders

Status: open

Found by a tester, a model, who compared the documents with those of v0.2.0.
It breaks L1 and L5. Three processes wrote different bytes. The second unlock gave `EBUSY`, and that holder's byte went to a conflict name.

**Cause.** This is the cost of the fix of mount-11: a draft is merged only if each of its writers holds a range.

v0.2.0 passes the script. The tester attempted no fix.

**Test.** `test/bugs/testdata/promises/unlocked_writer_prevents_merge.sh`

A developer, a model, considered two fixes and built neither. Merging the whole draft mixes an unlocked save with another machine's, which is mount-11.
Diverting it and repeating the holder's writes, as was tried for promises-5, fails the unlocked writer's later writes, so its conflict copy would be incomplete.
