# mount-8: The write of a failed unlock later reverts the writes of the next holders

Status: fixed

The mount tester, a model, let an unlock time out in an outage. The lock was released and the draft remained, so the
next lock replayed it over ten later increments. A release that cannot commit diverts the draft, as a close does. The
unlock has reported the loss, so the next lock [resumes](bug-mount-7-killed-holder.md) on the committed version.

`TestUnlocksDuringBlockServerOutage` failed on the code without the fix, and passes with it. Its script passes. Cost:
none.
