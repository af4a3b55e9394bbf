# mirror-4: a source that was restored from a backup reverts the destination

Status: fixed

After `catalog restore` at the source, the mirror took the refused cursor for an expired one. It made the destination equal to the backup, and removed the later snapshots, which no `retention` keeps.
The destination had the only copy of both. A running mirror needed no command to do so.

**Fix.** If the log does not continue from the position and the source's era has changed, the mirror exits 4. `--overwrite` accepts a restore that precedes its start.
`TestRestoreOfTheSourceDoesNotRevertTheDestination`.
