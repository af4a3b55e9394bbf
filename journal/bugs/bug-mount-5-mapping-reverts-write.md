# mount-5: A shared mapping reverts another process's writes to the same page

Status: fixed

The mount tester, a model, stored through a mapping while another process wrote to the same page with direct I/O. The
mapper read the page again before the WRITE, and the invalidation after the WRITE wrote that page back. A direct write
is a `cacheUpdate` until its invalidation returns, and a writeback skips its bytes. That orders the write after the
concurrent stores.

`testMappingBesideWrites` failed on the code without the fix, and passes with it. Its script passes. Cost: none.
