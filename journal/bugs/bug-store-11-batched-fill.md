# store-11: A small full store never replaces its damaged blocks

Status: fixed

The block layer tester, a model, damaged three blocks of 4 MiB on a full store of 256 MiB.

**Cause.** Repair wrote them as one request, which exceeded the reserve and was refused whole.

**Fix.** After a lack of space it writes them one by one. Each frees a damaged record.

**Test.** `TestFullStoreReplacesMoreDamagedBlocksThanFitAtOnce` failed without the fix. The script passes.

**Cost.** None.
