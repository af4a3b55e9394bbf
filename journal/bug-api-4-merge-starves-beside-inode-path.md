# api-4: A merge can starve beside a writer that uses an inode path

Status: open

Found by a tester, a model, on d2eca42. Trigger: a Merge of 2,000 blocks by absolute path, beside 4 writers that merge one
block each by inode path. Expected: it commits after one repeated batch, as when all use the same path (control).
`test/bugs/testdata/api/merge_starves_beside_inode_path.sh` shows it. No fix was attempted, because time ran out.
