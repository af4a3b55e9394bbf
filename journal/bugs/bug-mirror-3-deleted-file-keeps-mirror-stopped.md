# mirror-3: deleting the file that stops a mirror has no effect for `--hold`

Status: fixed

A file of 450 MB exceeded the destination's space. After its deletion at the source, each run failed on it again, also with `--overwrite`: the row kept the target until its snapshot expired, by default after a day.

**Fix.** A step that fails for a quota, for space, for a limit or for a lost block gives up its target and removes that snapshot. The staged contents remain.
`TestDeletionAtTheSourceEndsARefusalForQuota` covers the quota. A full destination and a block with three damaged copies were checked on real processes.
