# The client's lease, pins and commit outcomes

## Problem

Every version that a client can still use must be protected from the collector, and opening a file must cost one catalog
read and no log entry. The lease does this with two values in each renewal: the observed epoch covers calls in flight,
and the pins cover what is open. The work is in the transitions between them. The choices below come from reasoning and
directed tests, not from timings.

## Decisions

**One mutex covers calls and pins.** A version is pinned before the call that returned it ends, and a renewal reads both
in one critical section, so no renewal omits it from both.

**A call older than `lease_ttl` loses its protection, and the lease survives.** The catalog refuses a renewal whose
observed epoch is that old. With benchmark settings the TTL is 5 s and the request timeout 30 s, so one writer waiting for
its turn could expire the lease under every reader and transaction of the client. The options were to cap each call at the
TTL, or to stop counting the old call. We stop counting it. A lookup learns this when it ends, and runs again.

**An unknown outcome is settled by resending, then by resolving in the background.** Resolving in the foreground after the
timeout would double the wait in an outage, when it is no more likely to get an answer. Doing nothing would leak: a mount
keeps its lease for weeks, and with it the blocks of a commit that never arrived. The transaction is never reported as
received or abandoned, because that drops the result that `Resolve` needs. The cost is one cached result for each unknown
outcome, for the life of the lease.

**Rollover overlaps two leases.** A lease has 2^24 transaction IDs, which is 47 minutes at 6,000 commits/s. The old lease
is renewed until its last transaction ends, and released only after the new one has carried the pins.

**The wall clock may trigger a renewal.** Linux's monotonic clock stops during suspend, so after a night asleep the client
would start a transaction on an expired lease and learn of it only at the commit. It renews first if either clock says that
the TTL has passed. A clock step costs one renewal. No test covers a suspend yet.

**`Clone` looks up its source at once, and `Copy` does not.** A lazy `Clone` would give an unmodified clone one round trip
too, but would report a missing source from `WriteAt`, and `Size` would need an error result.

## Tests

The tests run the real catalog under `testing/synctest`, so a 15-minute lease passes in milliseconds. They all passed on
their first run, which proves little, so we made each mistake on purpose:

| mistake | test that failed |
| --- | --- |
| leave a commit out of the observed epoch | `TestCommitWithAnUnknownOutcomeHoldsTheObservedEpoch` |
| leave every call out of the observed epoch | `TestLookupInFlightProtectsItsVersion` |
| report a failed resend as a refusal | `TestResendAfterTheLeaseRecordIsGoneIsUnknown` |
| report an unknown commit as received | `TestScenario05AbortDoesNotUndoAnUnknownCommit` |
| keep uploaded blocks when rebasing onto another family | `TestRebaseOntoAnotherFamilyUploadsItsBlocksAgain` |

Rereading the code found one defect that no test had: a transaction that edited one path twice with `Rebase` conflicted
with itself and would have retried forever. A rebase now stops if the current version is still its base.
