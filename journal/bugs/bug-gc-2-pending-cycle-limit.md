# gc-2: Accepted settings delay space for up to 43 hours

Status: fixed

The GC tester, a model, set `grace_period` far above 16 times `cycle_interval`.

**Cause.** Cycles began in bursts of 16, the limit on pending ones, so garbage could wait for almost two grace periods.

**Fix.** The leader begins periodic cycles at least a fourteenth of `grace_period` apart, and new settings are checked against
that spacing before they are proposed. Settings that were accepted earlier stay valid, and the most extreme of them take 24.6
hours.

**Test.** `TestCyclesAreEvenlySpacedUnderALongGracePeriod` and `TestSettingsAreRefusedIfTheLimitOnPendingCyclesDelaysSpace` failed
without the fix. The script passes.

**Cost.** The longest `grace_period` is about 21 hours.
