# mount-27: `cp` of a sparse file omits bytes written through a mapping

Status: fixed

The mount tester, a model, stored into a hole, and `SEEK_DATA` reported the committed holes. It [writes the mappings
back](bug-applications-8-rename-of-mapped-file.md) first. Reporting only data while a mapping is possible would have
hidden the holes from every `O_RDWR` descriptor.

`testSeekInMappedFile` failed on the code without the fix, and passes with it. Its script passes. Cost: such a seek
drops the cached pages of a file that is open with `O_RDWR`.
