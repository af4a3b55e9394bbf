# mount-50: An append is committed after its unlock has failed

Status: open

A tester, a model, reported an append that arrived 6 s after its unlock had failed. Appends are retried in the background
after the release too, as M17 requires, so they can land within another holder's critical section (L4).

We tried moving the appends of a holder of an exclusive lock to a recovery name, as its other writes are. That also diverted the later
appends of the mount's other processes (holders-1), which is worse, so we removed it.

A new tester, a model, found that the first fix diverted the later appends of an idle process (holders-1).
