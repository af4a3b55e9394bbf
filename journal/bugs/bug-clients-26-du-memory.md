# clients-26: The memory of `du --distinct` grows with the tree

Status: fixed

The tester of the command line and Python, a model, found it. Every file's root was kept in order to group them by
family.

Beyond 65,536 roots, the families are divided among 16 temporary files, recursively. Listing the tree once for each part
would take quadratic time.

`TestFamiliesAreGroupedInBoundedBatches` failed with the division disabled. The script passes. Cost: temporary space for
each file's root.
