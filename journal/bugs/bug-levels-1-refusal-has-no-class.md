# levels-1: A refusal before `upgrade finalize` matches no documented error class

Status: fixed

Found by the lead, a model, in the first run of `test/history` at feature level 1: the checker reported errors without a class (GO7)
for exclusive locks and listings of deleted entries. They had only an internal code, so a program could not tell them from a defect.

That code now matches `errors.ErrUnsupported`. `TestSharedLockFromBeforeTheUpgradeExcludesAfterIt` was seen to fail without the fix. It costs nothing.

A new tester, a model, saw four refused calls match `errors.ErrUnsupported` under leaders of v0.1.0 and of this release;
Python raises the base `Error`, with `EIO`, for such a lock.
