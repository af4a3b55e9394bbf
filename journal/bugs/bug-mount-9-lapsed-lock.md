# mount-9: The write under a lapsed lock overwrites the next holder's

Status: fixed

The mount tester, a model, paused a mount until its shared lock had lapsed. The holder then had no ranges, so its unlock
neither committed nor diverted, and its next lock replayed the write. A release treats a lapse like a held range: the
commit fails, and the draft gets a conflict name. The test holds only a shared range, because history-7's fix keeps
exclusive ones.

`testLockAfterLapse` failed on the code without the fix, and passes with it. Its script passes. Cost: none.
