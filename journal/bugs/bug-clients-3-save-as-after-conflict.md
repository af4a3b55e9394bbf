# clients-3: `save_as` after a `ConflictError` stores nothing

Status: fixed

The tester of the command line and Python, a model, found it. A failed `close()` aborted the transaction by an
asynchronous message, which `save_as` could overtake, and any later `close()` returned silently.

After a conflict the transaction stays open, and `save_as` followed by `close()` commits it. Every other `close()` after
a failed one raises.

`test_save_as_after_a_conflict_of_close` failed without the fix. The script passes. Cost: a conflicting file's blocks
are protected until the file object is collected.
