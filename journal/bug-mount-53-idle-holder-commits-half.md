# mount-53: A holder's release commits half of another holder's transaction

Status: fixed

A tester, a model, saw two torn reads under range locks. Its load repeated them twice in 151 kills, if each worker also held an
exclusive byte of its own. A release or downgrade by any holder of an exclusive range committed the mount's whole draft, because
the writer may be its child. A kill of the writer then left the committed half in the file (M5, L4).

A release now commits nothing if all writes are outside its ranges, and are those of unrelated processes that still hold
exclusive ranges. `testUnlockBesideOpenTransaction` failed without the fix, and passes with it. The load had no torn read in 513
kills. Cost: a read of `/proc` for the ancestors of the other holders. A holder that has itself written still commits the whole
draft, as an `fsync` does; so does any holder after a truncation, an append or a store to a mapping.
