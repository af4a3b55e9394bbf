# purge-1: A purge of a part of a quota's directory does not lower its retained bytes

Status: open

With a quota of 2 MiB on `/q`, the thirteenth `put --force` of 1 MiB to `/q/s/f` was refused. `purge /q/s` erased every retained version, but `quota ls`
still showed 12 MiB, and `put` was still refused. `purge /q` cleared the sum, but in general that erases the history of the other directories too.

**Cause.** `resetTurnover` clears only the quotas at and below the purged path. The sums have no share for each path (see [retained-bytes.md](../retained-bytes.md)).

**Not tried.** Subtracting the purged versions' sizes. That overstates what patches and clones were charged, and their records would return their shares again.
The refusal now says to purge the whole path. A larger quota also ends it. The CLI's general remedy for quotas, "Delete files", does not help here.
