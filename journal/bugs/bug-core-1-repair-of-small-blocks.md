# core-1: Repair of small blocks times out for ever on hard disks

Status: fixed

The core tester, a model, lost a server with 50,000 small files under reads.

**Cause.** A copy request for 256 blocks took longer than its timeout of 30 s, which discarded all of them.

**Fix.** The source answers with what it has read after 3 s, and the timeout excludes the time in which the response moves.

**Test.** `TestSmallBlocksAreCopiedFromASlowDisk` failed without the fix. Both scripts pass.

**Cost.** None.
