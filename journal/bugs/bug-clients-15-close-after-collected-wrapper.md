# clients-15: `close()` stores nothing once a temporary `io.TextIOWrapper` was collected

Status: fixed

The tester of the command line and Python, a model, found it. The wrapper's finalizer aborted and closed the file, so
the application's `close()` did nothing.

Only the finalizer's own `close()` is silent. A later one raises `AbortedError`.

`test_close_fails_if_a_collected_wrapper_aborted_the_file` failed without the fix. The script passes. There is no cost.
