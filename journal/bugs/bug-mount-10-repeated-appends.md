# mount-10 (= recovery-4): Appends are committed twice after an unknown outcome

Status: fixed

The mount and recovery testers, both models, kept appending while the catalog had no quorum. An append marked its handle
dirty while it ran, so the draft did not look like appends, and got a new transaction without `Resolve`. By the same
cause, a repeated `fsync` conflicted with its own commit, and a lock could repeat appends.

`resolveCommit` precedes every change, commit and rebase of any draft, and makes a commit that took effect the draft's
base. If the catalog has dropped the result, the draft gets a recovery name.

`TestWriteAfterAnUnknownOutcomeRepeatsNoCommit` failed on the code without the fix, and passes with it. Both scripts
pass. Cost: a write waits while the outcome is unknown, and fails at the timeout.
