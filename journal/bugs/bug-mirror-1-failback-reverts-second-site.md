# mirror-1: the last command of a failback reverts the second site

Status: fixed

After the guide's failback, `mirror run --overwrite` to the second site sent 6.0 MB although both trees were equal. It first published the snapshot
`before-failback`, which removed all work done after the failover, and then sent that work again. The guide's test compared only the final state.

**Cause.** Without a position, every missing snapshot of the path counted as later than the destination.

**Fix.** If the destination has entries and no position, the target is the present, and older snapshots are staged.
`TestFailbackDoesNotRevertTheDestinationToAnOlderSnapshot` sent 827,380 bytes before, and 0 now.
