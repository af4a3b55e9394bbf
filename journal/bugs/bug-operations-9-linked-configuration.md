# operations-9: Through a symlink to `node.toml`, a node starts on an empty directory

Status: fixed

Found by the operations tester, a model. Relative directories started at the link's directory. They now start at the target's
if they exist only there: a node that has always run through a link keeps its data.

`TestRelativeDirectoryStartsAtTheTargetOfALink` was seen to fail with the fix reverted. The tester's script passes. No cost.
