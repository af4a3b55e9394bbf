# clients-5: `blockcache::` returns blocks of two versions

Status: fixed

The tester of the command line and Python, a model, found it. fsspec keys its cache file by path, and merges the saved
block set after an invalidation.

The reader replaces fsspec's cache by one in the same directory, with a file for each version and block. It reports a
size of 0 while fsspec builds its own, which would fail for a file that has grown. Bypassing the cache would have been
simpler, but would cache nothing. A complete entry that an earlier release has cached is still opened by fsspec itself,
so such caches should be deleted.

`test_block_cache_serves_the_current_version` failed without the fix. The script passes. Cost: every open makes a
lookup.
