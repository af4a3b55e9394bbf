# logs-2: A follower that was paused backdates removals when it becomes the leader

Status: fixed

Found by a tester, a model, on 029ca6e, in 6 of 7 trials. The control and fd9302c (2 runs) pass: it is a regression of 6f23bb7, a fix of core-7.

- Script: `paused_follower_backdates_removal.sh`. Promises: A19, D13. No clock is wrong.
- Harm: after a pause of 11 s, the audit record of a removal is 7 s earlier than the start of the command. From reading, the
  commit's modification times and the removal time that `restore -r` compares have the same error.
- Cause, from reading: `LeaderClock` (internal/catalog/nodecheck/leader_clock.go) dates a check by its arrival. Two checks that waited in
  the socket during the pause displace both samples, so the previous leader's clock seems to be behind, and `limitRemovalTime` adopts it.

A sample now counts only if the previous one arrived at least 250 ms earlier and gives the same offset, which queued checks do not.
Any other can only move the estimate forward. `TestChecksThatWereQueuedDuringAPauseSetNoClock` was seen to fail without the fix, and the
script passes. Cost: a follower knows a new leader's clock after two checks instead of one. A suspension that also stops
the follower's monotonic clock could still backdate removals, if it leads before the next check; that was not tested.

A new tester, a model, reran the script, and twice resumed the followers for 20 ms every 2.5 s of their pause: the audit
record had the right time.
