# recorded-42: After a catalog pause of 12 s under load, a tenth of the calls failed

Status: fixed

Collected from the journal by a model (full-size-run.md). A fixer, a model, reproduced it on 8 cores: 8 clients of `bench catalog` offered
5,500 calls/s, and all replicas were paused for 12 s. The backlog then drained at 1.13 times the offered rate, although lookups took 4 ms,
and 15,600 calls failed in the 10 s in which their timeout of 30 s passed. With 1,020 clients none failed then. In both runs the load
generator also dropped calls during the pause, at its limit of operations in flight.

**Cause.** The catalog refuses most of the burst that follows a pause. Each retry then cost ten successes of the client's budget, even if
the catalog accepted it.

**Fix.** An accepted retry refunds its cost. Refused retries are bounded as before.

**Test.** In `TestRefusedBacklogDrainsOnceTheCatalogAccepts`, 845 of 1,000 commits failed without the fix. With it, the same run
on real processes drained within 8 s of the pause, and no call failed afterwards.

A new tester, a model, repeated the pause at only 1,150 calls/s: the backlog drained within 5 s, and no call failed after that.
