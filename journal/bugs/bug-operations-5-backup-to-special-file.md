# operations-5: `catalog backup /dev/stdout` exits 0, sends no backup, and replaces the link

Status: fixed

Found by the operations tester, a model. The backup was renamed over whatever had the name. `atomicfile.Save` now refuses to replace anything but a
regular file, which covers every other command that uses it too.

`TestSaveReplacesOnlyRegularFiles` was seen to fail with the fix reverted. The tester's script passes.
Cost: a destination that is a symbolic link is refused; name its target, or `-`.
