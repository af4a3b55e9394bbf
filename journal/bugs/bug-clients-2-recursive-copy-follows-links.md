# clients-2: fsspec's recursive `copy` overwrites a file outside both trees

Status: fixed

The tester of the command line and Python, a model, found it. A second copy followed a symlink that the first had
created in the destination.

Below the named destination, recursive `copy`, `put` and `get` replace the symlinks that they meet. `put` had the same
mistake.

`test_recursive_copies_stay_in_their_destinations` failed without the fix. The script passes. Cost: two more lookups for
each entry.
