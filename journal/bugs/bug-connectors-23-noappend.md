# connectors-23: A write with `RWF_NOAPPEND` is appended

Status: open

The connectors tester, a model, called `pwritev2` with that flag on an `O_APPEND` descriptor. A request has only the
descriptor's flags. Trusting every offset that differs from the size would overwrite data whenever the kernel's size is
outdated, as during another process's `O_TRUNC`. For such an offset, the mount reads the call's flags from
`/proc/TID/syscall`.

It remains for asynchronous I/O, and where the mount may not trace the writer. No fix for those is possible without a
change of FUSE.

`testWriteWithoutAppend` failed on the code without the fix, and passes with it. Its script passes. Cost: none.

We tried trusting every offset that differs from the size. The script for `io_submit` passed, but `TestAppendsNeedNoClose` lost an
append ("124" for "1234"), so we removed it.
