# names-5: `ls -l` of a nested directory is about 200 times slower

Status: open

Found by the names tester, a model: 3,933 catalog requests for 300 files at depth 6, against 8 before.

This is the cost of [applications-1](bug-applications-1-directory-swap.md), where cached names made calls overwrite and delete the wrong files. We keep it. A correct cache needs the catalog to recall
names from mounts before it acknowledges a rename, which we did not attempt. Running `ls -l` inside the directory avoids the lookups of its ancestors.
