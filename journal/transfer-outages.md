# Transfers during an outage, and what the libraries may not lose

## Problem

With every node paused for 45 s, `put` and a Python writer failed after 30 s and lost all that they had written.

## Options

| option | cost |
| --- | --- |
| Raise the one timeout to 15 minutes | A block request is abandoned after half the timeout, so one lost message could stall a put for 7.5 minutes. `ls` with a wrong address would hang too |
| Retry `Write` and `Commit` in each caller | A failed background upload discards the file unless it is resumable. A caller would also have to remember that an earlier try had an unknown outcome (R7) |
| Give a request that timed out another period, in the existing retry loops | Four call sites |

We chose the last. Only it was built. `outage.Waiter` decides, and reports once a minute. Block requests always belong to
an open file. A catalog request waits only if its context says so, which `Commit` arranges for a transaction with a file.
The loop that tracks ambiguity is the same one, so an unknown outcome never becomes a refusal. An early `Overloaded` is load
shedding and is not extended.

Limit: a client that alone is cut off can lose its lease after 10 minutes (15, less one renewal interval). Epochs stop when the
catalog is down, so a cluster outage has no such limit.

## Related decisions

- **fsspec's `mv`** copies and then deletes, so a source that is also a destination is lost. Its local file system loses a
  file too in release 2022.11. We plan renames instead. The search for the kind also found that `isdir`, `isfile` and `walk`
  turn an outage into "absent", so `find` and a recursive `get` succeeded with part of a tree. Once paths follow symlinks, the
  default `rm` of a pattern would delete a link's target, so it is replaced too.
- **Symlinks** are resolved by the client, from the end of the path: an existing path costs one lookup. Doing it inside `Stat`
  would have added lookups to each of the mount's misses.
- **A changing source.** A store to a mapped page that is already dirty changes neither mtime nor ctime. A read lease is
  refused exactly while someone has the file open or mapped for writing, so `put` reads twice only then, or if it may not ask.
- **Directory times** follow their entries now, which broke `put -r`. It sets them again at the end of its last batches, only
  for directories whose entries it changed. A small tree needs no additional commit.
