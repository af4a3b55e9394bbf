# promises-5: a killed holder fails the holder of another range

Status: open

Found by a tester, a model, who compared the documents with those of v0.2.0.
It breaks L3, L4 and L5. The survivor got `EIO` from `write`, `fsync` and the unlock, and its range was only in the recovery name.

**Cause.** This is the cost of the fix of mount-7: the holders share one draft, which is diverted whole.

v0.2.0 passes the script, but commits the killed holder's writes too. The tester attempted no fix.

**Test.** `test/bugs/testdata/promises/killed_holder_fails_other_holder.sh`
