# api-1: A transaction with `Rebase` and another operation starves, and slows its files' writers to 1 commit/s

Status: fixed

Found by a tester, a model, on d2eca42: `Edit(/b, Rebase)` with `SetAttributes(/a)` had not committed after 30 s beside 4 writers that
rebase both files, and those fell from 100-200 commits/s to 1. It was a regression of the fix of library-4.

**Cause.** A rebase took turns only on its files with `Rebase`, but its commit waited for all contended paths. It held /b and waited
for /a, whose holder waited for /b, until the turn on /b expired.

**Fix.** A ticket covers several paths and enters all their queues at once, and its holder never waits for another, so there is no
cycle. The first `WaitForTurn` of a rebase names the paths of all operations, in a new field. Taking each turn in sorted order was
rejected: it costs a round trip for each operation, and a rename can make the client's order differ from the leader's.

**Test.** `TestRebaseBesideAnotherOperationDoesNotStarve` took 59 s of virtual time without the fix. The script failed before and passes.

**Cost.** The writers of every path of a transaction wait for its rebase, and while it is queued.

A new tester, a model, ran 12 writers with `Merge`, or `Rebase` of up to three files, by absolute and inode paths, for
70 s beside 8 kills and pauses of nodes: 2,196 commits lost no update, and none took over 2.5 s; but the fix slows
released clients ([review-1](bug-review-1-earlier-client-rebase-starves.md)).
