# The Python package

## Problem

Pipelines need the five promises from Python, with no second copy of the protocol, also in forked `multiprocessing`
workers, at 80% of the Go library's sequential rate.

## A child process with shared memory

Go's runtime does not survive a fork, so a shared library was not built. Each client starts `cowstore bridge`, and each
concurrent call has its own socket and 4 MiB of shared memory. That needs no Python thread and no request IDs: an
interrupted call discards its channel. Python chooses the handles, so it can release an object whose response it never read.
The GIL is released while a call waits, and held for the one copy to or from the shared memory.

A forked child starts its own bridge. Sharing the parent's would keep an inherited reader valid after a rename, but would tie
each worker to the parent's `close()`. That was not built.

`scripts/benchmark-python.sh --size-mib 128` on an 8-core VM shared with other work, 3 catalogs and 6 block servers, TLS:

| median of 3, load average 3 | Go | Python | Python's rate |
| --- | --- | --- | --- |
| write, 4 MiB calls | 431 MB/s | 434 MB/s | 101% |
| read, 4 MiB calls | 1,010 MB/s | 1,032 MB/s | 102% |
| write, 64 KiB calls | 414 MB/s | 393 MB/s | 95% |
| read, 64 KiB calls | 1,105 MB/s | 732 MB/s | 66% |
| write, read and stat of a 1 KB file | 4.8, 1.7, 0.7 ms | 6.0, 2.5, 1.1 ms | |
| start, first stat and close | | 18 ms | |

That version had 256 KiB buffers. With 2 MiB buffers, at load average 37, the 64 KiB reads rose to 105% and the 64 KiB writes
fell to 69%, so only readers kept the larger one. A read after a seek fetches 64 KiB, and the length grows with the run.
The final code gave 85%, 101%, 95% and 87% for the first four rows, at load average 85. It has not been timed on a quiet machine.

## Never committing part of a file

Python calls `close()` from `finally` clauses, from fsspec's `OpenFile.__exit__` and from finalizers, so "commit on close"
publishes truncated files. `close()` therefore aborts if an exception newer than the file is being handled. Aborting silently
would lose a file that is deliberately closed in an `except` clause, and a new exception would hide a `KeyboardInterrupt`,
so it raises the same exception again. A collected `io.TextIOWrapper` is recognised by CPython's `_dealloc_warn` hook. A
third-party wrapper that calls `close()` from its own finalizer cannot be told from the application.

Wrong guesses, found by tests:

- Overriding `TextIOWrapper.close` skips `_dealloc_warn`, so a collected text file took the commit path. It now has an empty finalizer.
- In a reference cycle, weak reference callbacks run before finalizers, so a handle's state cannot show whether the caller aborted.
- conda-forge's Python 3.13 has no `os.memfd_create`, and every test failed there. The bridge now creates the memory.

## Moving in

Checked with 5,000 files of 2 KB, symlinks and a sparse file.

- `put -r` could exit 4 or 5 after earlier batches had committed. It now exits 1 then, and a tree that fits one batch is one commit.
- A file with 8 KiB of data in one stored block occupied 4 MiB after `get`. Downloads now skip 4 KiB blocks of zeros.
- `get -r` took 5.4 s at load average 37 and 1.6-2.2 s at 3-12. Without the fsync of each file it took 1.0-1.7 s. The fsync
  stays, because without it a power loss can leave a partial file under its final name.
