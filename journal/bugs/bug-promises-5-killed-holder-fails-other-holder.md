# promises-5: a killed holder fails the holder of another range

Status: open

Found by a tester, a model, who compared the documents with those of v0.2.0.
It breaks L3, L4 and L5. The survivor got `EIO` from `write`, `fsync` and the unlock, and its range was only in the recovery name.

**Cause.** This is the cost of the fix of mount-7: the holders share one draft, which is diverted whole.

v0.2.0 passes the script, but commits the killed holder's writes too. The tester attempted no fix.

**Failed attempt.** A developer, a model, made each handle record the ranges that it writes. After the diversion, the mount repeated a live holder's writes on the committed version,
if all were within its exclusive ranges and no other handle had written those bytes. The script passed.

A new tester, a model, found mappers-2 and mappers-3, and saw the release of a second lock of a killed process commit those writes early (mount-53).
The attempt assumed that one process writes a whole transaction, but a lock can guard any process's writes, anywhere in the file. Half of a transaction without an error is worse than `EIO`, so it is undone.

**Test.** `test/bugs/testdata/promises/killed_holder_fails_other_holder.sh`
