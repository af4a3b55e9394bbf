# names-5: `ls -l` of a nested directory is about 200 times slower

Status: fixed

Found by the names tester, a model: 3,933 catalog requests for 300 files at depth 6, against 8 before.

This is the cost of [applications-1](bug-applications-1-directory-swap.md), where cached names made calls overwrite and delete the wrong files. A correct cache needs the catalog to recall
names from mounts before it applies a rename, which [it now does](../mount-cache.md). `TestLongListingOfANestedDirectoryIsCached` requires a listing without any request.
Within a second of a change, a directory is still uncached: the same listing then took 1,988 requests.
