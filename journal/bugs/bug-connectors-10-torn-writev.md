# connectors-10: An append by `writev` of over 256 buffers is torn

Status: fixed

The connectors tester, a model, appended records of 1,000 buffers from two mounts. A request holds 256 buffers, and a
commit came between two requests of one call.

No request shows that it ends its call, and waiting for a pause would starve the commits of a busy log. The kernel
counts a thread's finished writes in `/proc/TID/io`. A commit delays the next call, and waits until that count has
changed. It cannot for a non-dumpable writer on a mount without root.

`testAppendOfManyBuffers` failed on the code without the fix, and passes with it. Its script passes. Cost: up to two
reads of `/proc` for each append.
