# gc-6: A new file cannot be saved after a lease expiry because an unrelated file was deleted

Status: fixed

The tester of garbage collection, a model, found it. `Adopt` kept the base of a file that had been truncated to 0.

For such a file it asks whether the base still exists, and otherwise starts a new family.

`TestTruncatedFileIsAdoptedWithoutItsPurgedBase` failed without the fix. The script passes. Cost: one renewal for each
such adoption.
