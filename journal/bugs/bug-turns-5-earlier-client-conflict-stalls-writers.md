# turns-5: A released client's conflict stalls the writers of all files of its transaction

Status: fixed

A tester, a model, found it on 59eeede (U2, O12). It is the recorded cost of the fix of review-1, and a regression. A program built with v0.1.0 rebased two files,
got `ErrConflict` at a third, and aborted. Another client's commit to the first file took 2 s, and 5 ms under a leader of v0.1.0.

The delays add up. Beside three such writers built with fd9302c, each writer of the first and third files made 3 to 6 commits in 8 s, and 131 to 185 under a leader
of fd9302c (3 runs each). The second file stalls under either leader. A client of this release causes no stall.

**Cause.** From reading: `finishAttempt` keeps the turn on all paths after a conflict at a file without `Rebase`, and the client makes no further attempt.

**Test.** A script showed it in 2 of 2 runs, and its control passes.

**Fix.** A turn outlasts a conflict only at a file that its holder has already rebased, and then ends after 250 ms without a further request.
After any other conflict it ends at once, and the holder's next turn covers all paths.

**Regression test.** `TestWriterThatAbortsAfterAConflictReleasesItsTurn` was seen to fail without the fix. The script passes with 6 ms, and that of review-1 passed
in 2 of 2 runs. The load with three such writers was not repeated.

**Cost.** A released client queues again for each file that it rebases for the first time, and after each conflict if its round trip exceeds 250 ms.
If it aborts after a conflict at a file that it rebased earlier, other writers wait for 250 ms.

A new tester, a model, ran seven v0.1.0 clients on three files for 25 s, of which three rebased all files and one aborted after each conflict, and no
transaction took over 0.7 s.

A new tester, a model, tried the fix. Beside three released writers that conflict at a third file, each other writer made 118 to 124 commits instead of 3 to 6, but released writers of six files made 11 to 13 instead of 19 to 20 (one run each, on a shared machine).
