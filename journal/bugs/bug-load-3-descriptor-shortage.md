# load-3: A passing shortage of descriptors takes every store offline for good

Status: fixed

The load tester, a model, gave the block servers `EMFILE` for 12 s.

**Cause.** Any error other than a full disk counted as a failed disk.

**Fix.** After `EMFILE`, `ENFILE` or `ENOMEM`, puts, punches and flushes fail as unavailable. Changes of the index's metadata are deferred. Opening a
table waits, which does not count as a hung disk.

**Test.** `TestStoreStaysOnlineAfterDescriptorShortage` failed without the fix. The script passes.

**Cost.** None.
