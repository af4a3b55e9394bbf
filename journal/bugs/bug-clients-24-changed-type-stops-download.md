# clients-24: One file that becomes a symlink stops `get -r`

Status: fixed

The tester of the command line and Python, a model, found it. Only damaged and removed entries counted as failures of
one entry.

A change of type counts too.

`TestGetTreeContinuesPastAFileThatBecameASymlink` failed without the fix. The script passes. There is no cost.
