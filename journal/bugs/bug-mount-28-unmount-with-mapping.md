# mount-28: SIGTERM of the mount drops mapped writes

Status: fixed

The mount tester, a model, stopped a mount while a mapping had dirty pages, which the mount had never received. The
shutdown [writes the mappings back](bug-applications-8-rename-of-mapped-file.md) before it saves the drafts.

`testUnmountWithMappedFile` failed on the code without the fix, and passes with it. Its script passes. Cost: none.
