# access-17: An open for writing ignores a removed grant while the file has uncommitted writes

Status: fixed

Found by the access tester, a model.

An inode with a draft kept its old `WriteAccess`. A lookup now refreshes that. A new file has no entry to refresh it from, so another open of it for writing asks the catalog.

Test: `TestEachCallResolvesCurrentNames`, "the grant of a file with a draft". It fails on fd9302c's binary and passes with the fix. The bug's script passes.

Cost: one request when an uncommitted new file is opened for writing again.
