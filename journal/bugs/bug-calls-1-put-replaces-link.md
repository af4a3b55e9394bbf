# calls-1: fsspec's recursive `put` replaces a stored symlink with an empty directory

Status: fixed

Found by the tester of the clients' fixes, a model. It was a regression: `put` replaces links below its destination instead of following them,
and took a local link to a directory for an empty directory. Such a link now replaces nothing.

`test_put_of_a_downloaded_tree_keeps_its_directory_symlink` was seen to fail before the fix. The tester's script passes. No cost.
[calls-3](bug-calls-3-link-removal.md) has the tester's other cases.
