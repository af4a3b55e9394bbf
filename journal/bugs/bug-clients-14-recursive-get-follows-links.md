# clients-14: fsspec's recursive `get` writes outside its destination

Status: fixed

The tester of the command line and Python, a model, found it. A second download wrote through a local symlink that the
first had created.

The fix is that of [clients-2](bug-clients-2-recursive-copy-follows-links.md).

`test_recursive_copies_stay_in_their_destinations` failed without the fix. The script passes. There is no cost.
