# applications-5: A killed child that never wrote breaks its parent's empty file

Status: fixed

The applications tester, a model, ran `producer | head -1` and then `echo > /dev/stderr` in a job with an empty log.
Every later write failed with `EIO`. The kill had marked the whole draft, which the next `O_TRUNC` or `rename` took for
final. Under [the rule for kills](bug-mount-2-killed-script.md) it stays on the handle until that is closed, and a write
removes it.

Each of `testKilledNonWriter` and `testSurvivingJobs` failed on the code without the fix, and passes with it. Both
scripts pass. Cost: none.
