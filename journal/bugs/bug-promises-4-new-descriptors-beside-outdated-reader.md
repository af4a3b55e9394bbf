# promises-4: new descriptors fail beside an outdated reader

Status: open

Found by a tester, a model, who compared the documents with those of v0.2.0.
It breaks M1 and M27, and the guide's promise that a descriptor beside a writer sees the shared content. A reader that opened
after the other machine's save missed a later local append, even after its `fsync`. A process that mapped a new writable
descriptor died of SIGBUS. The first reader got `ESTALE`, and its mapping SIGBUS. A new read-only mapping and `cp` worked.

**Cause.** These are the costs of the fix of saves-4: no page is cached beside an outdated reader, and a new reader gets its own inode.

v0.2.0 passes the script, but lets the first reader mix two versions. The tester attempted no fix.

**Test.** `test/bugs/testdata/promises/new_descriptors_beside_outdated_reader.sh`

**Attempt.** We let new descriptors share the inode and fill its page cache. The script passed, but
`testCachedPagesBesideOutdatedReader` failed: the kernel served those pages to the outdated reader, which mixed two versions. We removed it.
