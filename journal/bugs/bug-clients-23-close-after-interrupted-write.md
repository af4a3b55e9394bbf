# clients-23: `close()` commits a partial file after an interrupted write

Status: fixed

The tester of the command line and Python, a model, found it. CPython ran the signal handler at the entry of the raw
stream's `write`, before its guard.

A `try` in an outer method would only move that gap. The file's `write` is wrapped in `functools.lru_cache(maxsize=0)`,
which counts the calls in C, and a commit is refused if fewer have finished. That also covers an application's own
`io.TextIOWrapper`.

`test_interruption_at_the_entry_of_a_write_aborts` failed without the fix. The script passes. Cost: a Python call for
each `write`.
