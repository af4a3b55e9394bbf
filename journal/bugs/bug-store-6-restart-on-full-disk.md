# store-6: Block servers cannot restart on a full file system

Status: fixed

The block layer tester, a model, restarted servers twice while another program kept their file system full. They exited.

**Cause.** Pebble writes a new manifest whenever it opens.

**Fix.** The index's file system layer keeps the changes of that open in memory, in order, until they fit. No table is written
before them, so the disk stays as after a crash, and flushes report the lack of space. A read-only open was rejected, because
recovery must replay records. A later write of the manifest is deferred too, where it used to take the store offline. Letting it wait for
space hung the store's tests once, probably because reclamation reads Pebble's metrics under the manifest's lock.

**Test.** `TestStoreRestartsWithoutAnyFreeSpace` failed without the fix. The script passes.

**Cost.** None.
