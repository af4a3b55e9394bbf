# calls-6: `get -r DIR absent/../w` fails

Status: fixed

Found by the tester of the clients' fixes, a model. The resolution of local symlinks required the directory before `..` to exist.

`..` now cancels an absent directory; after a file or a dangling symlink it still fails. The destination is examined after its resolution, so an existing one keeps its mode.

`TestGetTreeAcceptsTheParentOfAnAbsentDirectory` was seen to fail before the fix. No cost.
