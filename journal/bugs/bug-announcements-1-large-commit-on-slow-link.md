# announcements-1: a commit of several megabytes takes 1.7 times as long as in v0.3.0 over a slow link

Status: fixed

Between replicas at 100 Mbit/s it took 36 to 39 s instead of 22 s, and at 50 Mbit/s 64 s instead of 38 s, on a saturated machine. The probable cause is that the log carries an
[announced commit](../speculative-commits.md) twice. Staging a large commit in slices would remove that.

**Fix.** On the network, the second entry is a reference to the first. For the same eight commits, a leader on one machine sent each follower 61.4 MB instead of 122.7.
The duration was not measured again on a shaped link. `TestAnnouncedCommandCrossesALinkOnce` is the regression test.

[Staged commits](../staged-commits.md) have since replaced announcements, the references and that test. The log carries a large commit once, compressed.
