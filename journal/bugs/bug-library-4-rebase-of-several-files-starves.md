# library-4: A transaction with `Rebase` on several files starves

Status: fixed

The library tester, a model, found it. Each attempt rebased only the file that had failed, and a commit respected only
the turn on its first contended path.

A rebase takes the turns of all its files in the order of their paths, and a commit waits for and ends the turns on all
of its contended paths. One turn for the whole transaction was rejected, because the writers of a single file would not
wait for it.

`TestRebaseOfSeveralFilesDoesNotStarve` failed without the fix. The script passes. Cost: after a conflict, a round trip
for each file with `Rebase`.
