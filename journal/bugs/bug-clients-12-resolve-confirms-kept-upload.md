# clients-12: Python's `resolve` reports a commit that a quota refused as committed

Status: fixed

The tester of the command line and Python, a model, found it. The refused upload was kept by a second commit of the same
transaction, whose result `resolve` returned.

The bridge records refusals as well as results, and `resolve` raises `AbortedError` for one. It also recognizes the
result of keeping an upload, for the case that the bridge has died or another process asks.

`test_kept_upload_is_not_resolved_as_committed` failed without the fix. The script passes. There is no cost.
