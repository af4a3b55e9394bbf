# recovery-5: One failed disk makes every restore fail, and the advised retries make the cluster unrestorable

Status: fixed

Found by the recovery tester, a model. Every witness that answered had to store the era. A majority of the previous witnesses now
suffices. If there is none, the error names the servers to repair, and says that each attempt counts as a restore.

`TestRestoreNeedsOnlyAMajorityOfWritableWitnesses` fails without the fix, and the tester's script passes. No cost.
