# applications-13: `tar --xattrs -x` omits files with extended attributes

Status: fixed

Found by the applications tester, a model.

tar creates those files by `mknod`, which the mount refused for every type. It now commits an empty regular file.

Test: `TestModeBits`, "mknod of a regular file". It fails on fd9302c's binary and passes with the fix. The bug's script passes.

Cost: other machines see such a file empty until its first save.
