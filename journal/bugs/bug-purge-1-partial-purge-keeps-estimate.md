# purge-1: A purge of a part of a quota's directory does not lower its retained bytes

Status: fixed

With a quota of 2 MiB on `/q`, the thirteenth `put --force` of 1 MiB to `/q/s/f` was refused. `purge /q/s` erased every retained version, but `quota ls`
still showed 12 MiB, and `put` was still refused. `purge /q` cleared the sum, but in general that erases the history of the other directories too.

**Cause.** `resetTurnover` clears only the quotas at and below the purged path. The sums have no share for each path (see [retained-bytes.md](../retained-bytes.md)).

**Fix.** Subtracting the purged versions' sizes would overstate what patches were charged, and their records would return their shares again. A version's row now has
the bytes that its successor shares, which snapshots need too, so `purge` knows what each one displaced. It takes that out of the sum and out of the record that added it.
`TestPurgeOfAPartOfAQuotaLowersItsRetainedBytes` covers a rewrite, a patch and a deleted directory.
