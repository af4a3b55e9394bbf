# recorded-24: `cp` with unreported damage, and `clone` with any, give unreadable copies

Status: not a bug

A model collected it from the journal.

A clone is the same version under another name, and copies no data (CL12, GO11). It destroys no good copy, a read of it
fails as one of the source does, and `verify` lists both. Detecting unreported damage would mean reading the whole file.
No promise is broken, and nothing was changed.
