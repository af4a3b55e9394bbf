# records-10: a lock request that discovers a lapse fails and keeps its range

Status: fixed

Found by a tester, a model, on 762d099, by reading.

- Script: `failed_lock_keeps_range.sh`; its control, without the pause, passes. Promise: L3, and "a request that fails leaves the
  previous locks" in locks.md. Also on fd9302c.
- Trigger: a client's shared range lapses during a pause, and the same owner then requests another range.
- Cause: `sendRanges` (internal/client/session/lock_file.go) learns of the lapse from its report, sends the request again and records
  the grant. `endCall` then returns `ErrLockLost`, and nothing releases the range.
- Also seen: after it unlocks the lapsed range, the owner's further locks still fail. Only a release of all bytes clears `hasLapsed`.

**Fix.** `composeRequest` fails for an owner that has lost its ranges, so the request is not sent again. No cost. That such an owner fails
until it releases all bytes is unchanged: it is the documented way in which a holder learns of a lapse.

**Test.** `TestRequestThatDiscoversALapseHoldsNoRange` was seen to fail before the fix. The script passes.
