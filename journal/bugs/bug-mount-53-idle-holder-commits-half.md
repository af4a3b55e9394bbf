# mount-53: A holder's release commits half of another holder's transaction

Status: open

A tester, a model, saw two torn reads under range locks. Its load repeated them twice in 151 kills, if each worker also held an
exclusive byte of its own. A release or downgrade by any holder of an exclusive range committed the mount's whole draft, because
the writer may be its child. A kill of the writer then left the committed half in the file (M5, L4).

A request that gives up no exclusive byte now commits only if its holder has written. `testUnlockBesideOpenTransaction` failed without
that, and passes with it. Cost: none.

What remains is the release of an exclusive range: the load had one torn read in 265 kills. We tried committing nothing if all writes were outside it, and those of other
holders. The load had no torn read in 513 kills, but a helper that holds a lock for the writer makes the same calls, and the next
holder then read old data (holders-3). We removed that.

A new tester, a model, found holders-3 in the first fix, and saw no torn read in 50 kills of that load on 3673ad7.
