# Catalog data model

## Problem

One thread applies every command, so its time per commit bounds the commit rate, and its longest command bounds the
tail latency. A version passes through four states, and a deleted directory may hold a million of them.

## Decisions

The alternatives were compared by counting row operations. Only the chosen ones were built.

| Question | Alternative | Choice |
| --- | --- | --- |
| Where is an inode? | its own table: 2 reads per path component and 1 per listed entry | inside its directory entry, with the newest root. There are no hard links, so nothing is duplicated but that root |
| History | an (inode, version) table: 1 more write per commit and 1 more delete per purge | a `previous` link in the version row |
| Retirement | rewrite each version: a deleted directory would retire gradually, and a restore could find half of it | one counter, `retired_before`. A row per epoch remembers its past values for R4 |
| Frontier | a table of ranges: a scan per commit | a range set in the lease row, which a commit reads anyway |
| Pins | a (version, lease) table: a scan per purge | a count in the version row |
| Lowest observed epoch | an index that each renewal updates | the leader scans the leases outside the apply thread and proposes the value. It never falls, so a stale one is safe |
| Source of a directory clone | one pin per version | one observed epoch for the whole clone |

A strict patch of a file at depth 3 reads 5 distinct rows besides counters, writes 9 and scans nothing.

## Measurements

`go test ./internal/catalog -run '^$' -bench .`, without consensus, on an 8-core VM shared with other work.

| Measure | Result | Load average |
| --- | --- | --- |
| Commit through the service, one per Pebble batch (an earlier form of the benchmark) | 44 µs: 25 executing, 16 writing the batch | 3 |
| Applying a commit, batches of 1; of 64 | 35 and 47 µs; 33 and 39 µs | 36 |
| Purging its predecessor and dropping its result | 10 to 14 µs | 36 |
| Lookup at depth 3 | 9 µs | 3 |
| Listing 100,000 entries | 129 ms | 3 |
| Renewal among 10,000 leases; the leader's scan of them | 20 µs; 24 ms per epoch | 3 |
| Cloning a directory of 100,000 files | 1.6 s | 3 |
| Purging a directory of 1,000,000 files | 11.9 s; a batch takes 13 ms at the median and 23 ms at most | 3 |

The aim was 30,000 commits/s with purging. These figures give 16,000 to 23,000. The largest single cost is insertion
into Pebble's memtable, 12 µs per commit. The catalog was not measured at 100 million versions.

## Wrong guesses

- `frontier.Set.Add` was assumed to insert in place. It copies and sorts, so a test whose renewal abandons 16,384
  transactions took 6.7 s. With the set built once it takes 0.08 s.
- One purge batch at a time looked sufficient. By count it is not: with more than 1,024 writers, each round of the log
  adds more versions than a batch removes. The number of batches per round now follows the commit count. This was not
  measured under consensus.
