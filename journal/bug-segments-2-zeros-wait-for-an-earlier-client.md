# segments-2: After a crash, an idle v0.2.0 client keeps a segment from being compacted

Status: fixed

Found by a tester, a model, on 29ca742. The second fix of recorded-6 caused it. After one SIGKILL beside an idle v0.2.0 mount, a store kept 31 MB for 10 MB of live blocks
through 60 cycles. The unused zeros of its segment waited for the end of that client's lease.

**Fix.** The leader names the leases whose renewals report no transaction ID, and zeros do not wait for those. Other unidentified bytes still do.
`TestLeaseOfAnEarlierReleaseKeepsTornWritesButNoZeros` failed without the fix. With it, the tester's script leaves 10 MB on each store.

The tester then showed that this freed 48 MB of zeroed records of such a client's open transaction. So it now applies only to runs of up to 1 MiB, by which a segment grows.

**Cost.** recorded-6 remains for those short runs in the transactions of such clients.
