# histories-2: An unlock gives EBUSY although its holder's write was committed

Status: open

Found by a tester, a model, with `test/mounthistory` on 0a4c1cf, once in 48,000 events, as "refused write took effect".
docs/locks.md says that the writes of a failed release go to a recovery name. v0.2.0 was not checked.

Two processes on one mount had locked and written different ranges of a file. The mount committed the first one's write, and `lease end` began 15 ms later.
Both unlocks then failed with `EBUSY`, and the mount saved a conflict copy. The second write was not in the file. The first was, and the next holder read it.
It had been committed under a valid lock, so no update was lost, but a program that repeats a refused update would apply it twice.

The cause is not confirmed. Holders on one mount share their uncommitted writes, so the first unlock probably reported the refusal of the second holder's write.
No fix was attempted, and there is no test.
