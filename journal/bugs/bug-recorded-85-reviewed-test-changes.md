# recorded-85: Six test changes that were reviewed as harmless

Status: fixed

A model that wrote none of them read each again. One was weaker.

| commit | verdict |
| --- | --- |
| f163c40 | **Weaker, and restored:** the simulation runs 8 seeds by default again, not 6. Its change of the oracle only stops it from counting copies in a half-built view |
| 2387c2f | Stricter: damage excuses only the copies that it destroyed. A third damage is injected later, but the earlier rule counted a copy whose release was already decided |
| 7877a31 | As strict: it requires one exact error class, and the system's answer changed in the same commit |
| 8b10f67 | As strict: an exact count. 64 blocks at fanout 32 need three nodes |
| cd23c6f | As strict: proposals and leader reads must still be refused at once. The new follower reads must all have been refused by the end |
| 2657e96 | As strict: a write with a gap is no append since that commit, which added two directed cases that require its conflict |

The two seeds cost about 20 core-seconds in each run of the tests.
