# segments-2: After a crash, an idle v0.2.0 client keeps a segment from being compacted

Status: fixed

Found by a tester, a model, on 29ca742. The second fix of recorded-6 caused it. After one SIGKILL beside an idle v0.2.0 mount, a store kept 31 MB for 10 MB of live blocks
through 60 cycles. The unused zeros of its segment waited for the end of that client's lease.

**Attempt, undone.** The leader named the leases whose renewals report no transaction ID, and zeros did not wait for those. The tester
showed that this freed 48 MB of zeroed records of such a client's open transaction. Limiting it to runs of 1 MiB still left recorded-6 for
small records, and lost data is worse than late space, so the change was undone.

The space returns once the earlier clients have exited or been upgraded. `TestLeaseOfAnEarlierReleaseKeepsTornWritesAndZeros` shows the
retention; there is no script.

**Fix**, by the block store's developer, a model. The quarantine lasts as long as before, but no longer prevents compaction. The live records move, and everything but the
quarantined extents is punched out of the file. `TestCompactionLeavesOnlyTheQuarantinedExtentsOfASegment` failed without the fix, with 17.7 MB for 4.1 MB of live blocks.
It also gets a zeroed record back after the compaction. The tester's case with a v0.2.0 mount was not rerun.

**Cost.** The unused zeros themselves, up to 1 MiB for each crash, stay until the quarantine ends. So does the whole file on a file system without holes.

A new tester, a model, killed a server during four compactions beside an idle v0.2.0 mount and saw the space return with every file intact, and twice
saw the zeroed records of an open v0.2.0 transaction outlast a compaction and commit once their bytes were back.
