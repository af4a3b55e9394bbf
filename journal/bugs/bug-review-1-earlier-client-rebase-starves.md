# review-1: A released client's `Rebase` of two files keeps losing under an upgraded leader

Status: fixed

Found by a tester, a model, who reviewed the fix of api-1. It is a regression (U2, GO9). A program built with v0.1.0 or
fd9302c edited two files beside 8 writers. Under a leader of its own release, at most 23 commits overtook it in 16 runs.
Under this release's leader, over 50 did in 12 of 16 runs, and 3 had not committed after 8 s. With six files, those
clients starve under either leader. A client of this release is not affected.

**Cause**, from reading. Those clients rebase only the refused file. Their leaders end only the turn on a commit's first
contended path, so the other turn outlasts a refusal. Now a writer has one turn, which every commit ends.

**Fix.** If a writer whose request named no additional paths is refused at another file than the one that it has rebased, its next turn covers all paths of the commit, and
outlasts further such refusals.

**Test.** `TestWriterThatRebasesOneFileAtATimeKeepsATurnOnAllItsFiles` was seen to fail without the fix. The script passes.

**Cost.** If such a client then gives up, the other writers wait for 2 s.

A new tester, a model, saw clients of fd9302c commit rebases of two and of six contended files within 0.6 s, and found turns-5, in which the cost above adds up.
