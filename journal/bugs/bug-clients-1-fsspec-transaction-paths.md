# clients-1: An fsspec transaction changes other paths than its operations name

Status: fixed

The tester of the command line and Python, a model, found it. `rm` of a symlink and then `pipe` to its path overwrote
the link's target, and two `mv` calls nested one directory in another. Each operation was planned on the committed
state.

The transaction keeps a tree of its staged changes over the committed namespace, and the lookups of a changing call go
through it. Refusing dependent operations would have been shorter, but would refuse `makedirs` followed by a write.
Reads still see the committed state. Appending to a file that the transaction has changed, or depending on a staged
restore, raises `ValueError`.

`test_operations_see_earlier_ones` failed without the fix. The script passes. Cost: in a transaction, a lookup for each
path component that is not staged.

The first version forced every write to a changed path. A reviewing model noticed that a new file in a moved directory could
then replace one that another client had just created there. Such a write requires absence again, and
`test_new_file_in_a_moved_directory_requires_absence` failed before that. Mode `w` still replaces an existing file that the
transaction has moved or copied without checking its version.
