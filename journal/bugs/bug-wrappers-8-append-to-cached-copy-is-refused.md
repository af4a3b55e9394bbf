# wrappers-8: with fsspec 2023.12 to 2025.3, `simplecache::` and `filecache::` refuse an append to a file that they have cached

Status: fixed

Found by a tester, a model, that ran the same programs with this package and with that of v0.2.0. It breaks U8.
It is a regression of the fix of calls-32: v0.2.0 commits the complete file.

**Cause**, from reading. These releases do not download a file for an append, but do append to a cached copy. The upload treats every append
as mode `x`.

**Fix.** The append is accepted if the local file extends the stored content, and then requires that version. **Cost:** it downloads the file to compare. If the file
was not cached and the appended bytes begin with its whole content, they replace it, as in v0.2.0.

**Test.** `test_append_to_a_cached_copy_commits` was seen to fail without the fix. The script passes.

After this fix, a new tester, a model, saw appends to a cached copy commit; two appends to an uncached file in one transaction raised.
