# clients-4: A Python reader skips bytes when a failed `read` is repeated

Status: fixed

The tester of the command line and Python, a model, found it. `io.BufferedReader` consumes its buffer before the raw
read raises.

A failed read restores the offset, also in `readinto`, `readline`, `readlines` and a writer. A reader reopens its
version within the call that meets a dead bridge. `io.TextIOWrapper` drops decoded text in the same way, and that cannot
be restored, so after a failed `read1` reads raise until a `seek`.

`test_failed_read_keeps_the_offset` failed without the fix. The script passes. Cost: a `tell` and a Python call for each
read or line.
