# calls-7: Python's binary line iteration takes 8 times the CPU of v0.2.0

Status: fixed

Found by the tester of the clients' fixes, a model. Since failed reads keep their offset, each line passed through a generic wrapper, and through a `tell` that called `seek`.

`readline` now calls the buffered method directly, and the raw stream has its own `tell`. For 3 million short lines on a shared 8-core VM, in two alternating runs:
0.38 and 0.36 s of CPU with v0.2.0's package, 3.5 and 2.8 s before the fix, 1.13 and 1.10 s after it.

Cost: a factor of 3, or 0.25 microseconds per line, remains. `io.BufferedReader` drops the start of a line if a read fails, so each call must first record its offset.

`test_line_iteration_makes_few_python_calls` was seen to fail before the fix. `test_failed_line_iteration_keeps_the_offset` covers the guarantee.
