# seeds-1: A store keeps space allocated 24 hours after the last fault

Status: fixed

Found by the lead developer, a model: simulation seed 700068 on f321e47 ends with 785,024 allocated bytes for 27,315 live ones.
It is not diagnosed. The longer quarantine of recorded-6 is a guess, so it may be a regression. Time ran out.

A replay on f321e47 failed with the same numbers. The lead saw a similar failure with seed 800602 on d2eca42.

On d2eca42, seeds 800178 and 800602 fail with the same message.

**Diagnosis**, by the block store's developer, a model, from replays of 800178 and 800602 on d2eca42. The guess was right. After a rebuild of the index, 11 or 12
segments had quarantined extents with unidentified bytes. The fix of recorded-6 kept those until every lease from before the start
had ended, and the clients stayed connected. A mount that runs for months would have held such segments for months.

**Fix.** The catalog could not tell an idle lease from one with an open transaction. Each renewal now names the client's next transaction ID, which the
leader keeps in memory and does not log. A server with a quarantine asks for those IDs after each sweep (`GetUnusedTransactions`). A store accepts reports
from an epoch that began after its start, and frees the extents once the transactions below them have closed. Replacing each lease periodically was
rejected, because locks would keep the old one. A time limit was rejected, because it would free the record of a long transaction.

**Cost.** One more request in each cycle while a store has a quarantine. A client of an earlier release reports nothing, so its lease still holds the quarantine.

**Test.** `TestQuarantineWaitsForAnOpenTransactionButNotForItsLease` failed without the fix.
