# Quotas and the audit log

## Usage

A directory of any size is renamed, deleted or restored in one short log entry, so a quota check cannot scan it.
Counting only below directories that have a quota would need that scan when a quota is set or a tree is moved in. Every
directory therefore has a usage row, and a commit that changes a size rewrites one row per ancestor. A patch that keeps
the size writes none. Deleted directories keep their rows, and the namespace property test checks the sums of both kinds.

A quota compares the usage before and after the whole commit. A check per operation would refuse a save that creates a
file and removes its predecessor. When a batch of merges exceeds a quota, its patches are committed one by one.

Sums wrap at 2^64. That takes 16,384 sparse files of the largest size, created outside every quota.

## Audit log

A file on the leader would lose records at a crash or need its own fsync, and would be split between replicas. A table
in the replicated state is written by the commit's own log entry. It is a ring buffer, so there are no deletes and no
trimming task. Administrative calls change state in several packages, so a wrapper records them before they execute.

## Cost

`BenchmarkCommit/batch=64`, state machine time per commit for a user with one grant, no quota and an unchanged size.
Alternating runs on an 8-core VM with a load average of 19:

| | run 1 | run 2 | run 3 | allocations |
| --- | --- | --- | --- | --- |
| before | 35.2 µs | 33.0 µs | 31.1 µs | 112 |
| after | 43.7 µs | 37.9 µs | 40.3 µs | 124 |

The additions are one read of the user's row and two writes, the record and its counter. They were not timed separately.
