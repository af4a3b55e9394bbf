# disks-9: A closed loop that saturates hard disks delays some reads for seconds

Status: fixed

`studio --aged` with 24 workers on `dev up --hard-disks` had a read p99 of 3 to 7 s, where v0.3.0 has 0.4 s.

**Cause.** A disk took any standing delay for an overload, and then refused retries above a delay that a closed loop never offers.

**Fix.** It does so only while it refuses more new reads than it admits. [The journal](../closed-loop-on-hard-disks.md) has the measurements, and the concurrency from which reads still wait for seconds.

**Test.** `TestSaturatingClosedLoopStarvesNoRead` in `test/harddisk`.
