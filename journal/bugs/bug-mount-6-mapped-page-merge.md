# mount-6: A mapped write overwrites another mount's locked range

Status: fixed

The mount tester, a model, locked two ranges of one page on two mounts. A writeback counted as a change of its whole
page, which the merge copied. In a file that uses locks, `writePages` records only the bytes that differ or that this
mount has locked. The second condition keeps the number of ranges low.

That alone fails for a page that is dirtied between a merge and its invalidation: its old bytes differ from the new
version. The inode keeps both versions until then, and ignores a byte that has its old value where they differ.

`testMappingBesideRemoteRange` failed on the code without the fix, and passes with it. Its script passes. Cost: one read
for each writeback of a file that uses locks, and three just after a merge.
