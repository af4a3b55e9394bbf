# clients-13: `get -r` to `LINK/../NAME` overwrites files in another directory

Status: fixed

The tester of the command line and Python, a model, found it. The destination was cleaned lexically, while the kernel
takes `..` as the parent of the link's target.

The destination's parents are resolved first. `get` of one file had the same mistake for its temporary file.

`TestGetTreeResolvesTheParentOfASymlinkLikeTheKernel` failed without the fix. The script passes. There is no cost.
