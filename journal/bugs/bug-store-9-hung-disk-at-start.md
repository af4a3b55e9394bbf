# store-9: One hung disk keeps a server with several stores from starting

Status: fixed

The block layer tester, a model, froze one of two disks before a start. The server never listened.

**Cause.** The stores were claimed in sequence, without a timeout.

**Fix.** Each access during the start has a timeout of two minutes, or 15 s once a disk has hung, after which that store stays
offline. That alone failed the script: Pebble holds a process-wide mutex while it creates a lock file, so the hung store blocked
the other one's index. Stores lock with open file description locks instead.

**Test.** `TestHungStoreDoesNotPreventTheStart` and `TestHungLockFileDoesNotBlockOtherStores` failed without the fix. The script
passes.

**Cost.** The other stores serve only after those two minutes.
