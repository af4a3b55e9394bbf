# library-12: An edit whose rebase takes over 2 s never commits beside another writer

Status: fixed

The library tester, a model, found it. A turn ended after 2 s, whatever its holder was doing.

The holder extends its turns every 0.5 s, for up to 20 s, which keeps the other writers below their default timeout.
A rebase of over 20 s still could not win against a steady writer. Longer turns would fail the other writers' requests.

`TestRebaseLongerThanTheTurnTimeoutDoesNotStarve` failed without the fix. The script passes. Cost: a file's other
writers wait for up to 20 s.

**Rebases of over 20 s.** After a rebase of 10 s, the next one applies the differences of the two bases to the existing tree, so its duration follows the other
writers' changes. The danger is a reference to something that only the intermediate version has, which garbage collection would free (R2). It therefore falls back to a
whole rebase if the result keeps a replaced node, or if the edit reuses bytes of another slot that can change.

`TestRebaseLongerThanTheLongestTurnDoesNotStarve` was seen to fail without the fix, and each `TestIncrementalRebaseKeepsNo...` without its fallback. `TestWriterMatchesModel`
frees all other blocks after each incremental rebase; 600 cases passed. The script passes.

A commit still gets `ErrConflict`, and keeps its data, if three turns expire: that takes a link on which even the other writers' changes need over 20 s.

A new tester, a model, compared 350 rebases that followed a turn of 10 s with a model, at once and again after 25 s of garbage collection (truncations, shifted
saves, overwritten uploads, growth, 4 and 64 KiB blocks, 50 on servers of v0.1.0), and saw no difference; coverage showed both incremental rebases and
fallbacks.

A new tester, a model, paused a client repeatedly, so that 50 commits made 179 incremental rebases beside 2,402 other commits, and saw no difference from a model,
at once or after 40 s of garbage collection.
