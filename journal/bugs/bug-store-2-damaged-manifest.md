# store-2: One flipped bit in the index's manifest makes a store delete intact blocks

Status: fixed

The block layer tester, a model, flipped a bit near the end of a manifest. The index rolled back silently, and recovery freed the
blocks of the partitions that it had forgotten.

**Cause.** Pebble takes an invalid record for a torn end of the manifest.

**Fix.** After each sync of the manifest, the index stores its length and CRC in `index/CHECKSUM`. A mismatch at the start causes
a rebuild. Rebuilding on a record of an unknown partition was rejected: it misses a rollback that forgets only missing rows or
moves. Rebuilding after any invalid record would make a power loss revive swept blocks. A manifest that an earlier release wrote
is unchecked at the first start.

**Test.** `TestDamagedManifestRebuildsTheIndex` failed without the fix. The script passes.

**Cost.** One more small sync for each index flush or compaction. Earlier releases ignore the file.
