# paths-1: The mapping of a reopened writer changes what a reader sees

Status: open

Found by a developer, a model, during an attempt at [recorded-25](bug-recorded-25-stale-views.md). It breaks M2, and shows on fd9302c too.

A writer that opens through `/proc/self/fd` shares the kernel's inode with the file's readers. Its reads and writes bypass the page cache,
but its mappings and `sendfile` do not, so the readers then see its uncommitted bytes.

A store to a cached page causes no request, so the mount can only refuse the open. It cannot know then whether the writer will map the file, and
[that refusal](bug-connectors-2-reopened-writer-size.md) failed Samba's saves. We did not repeat it.

`paths-1_reopened_writer_changes_reader.sh` showed it in 3 of 3 runs. Its control passed.

We then tried to refuse the mapping instead, by mounting without `DIRECT_IO_ALLOW_MMAP`. The script's shared mapping failed with `ENODEV`, but after a `write` and a `sendfile`
the reader still read the uncommitted bytes. That would also take direct I/O from every other writer, so we discarded it.
