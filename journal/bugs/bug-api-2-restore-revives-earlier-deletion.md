# api-2: After a catalog restart, a recursive `Restore` revived a file that was deleted earlier

Status: fixed

Found by a tester, a model, on d2eca42: a file that was deleted 25 s before its directory was restored (CL16). No clock was wrong. It
was a regression of the first fix of [core-7](bug-core-7-clock-skew-splits-restore.md), whose `measurePause` took a delay of the epochs
by 10 to 70 s for a clock step. Epochs stop in an outage, so they now give only a lower bound, and the leader deals with a forward step
when it stamps the removal.

`TestOutageBetweenRemovalsIsAPause` was seen to fail with the earlier rule, and the tester's script passes. There is no cost.

A new tester, a model, read the change and reran the script, which passed.
