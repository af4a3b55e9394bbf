# clients-10: During an outage `put -r` reports an intact file as damaged

Status: fixed

The tester of the command line and Python, a model, found it. A check that no server answered counted as a failed one.

`IsIntact` and `IsAvailable` return `ErrUnavailable` unless every replica has denied the block. `put -r` then waits, and
with `--force` uploads at once, so that it can still replace a block whose disks are offline.

`TestCheckThatCannotRunReportsNoDamage` failed without the fix. The script passes. There is no cost.
