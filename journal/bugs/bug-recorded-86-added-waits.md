# recorded-86: Tests that gained a wait, another address or a corrected checker

Status: not a bug

A model that wrote none of these changes read the four commits, and repeated the two seeds.

| commit | verdict |
| --- | --- |
| 141660d, d032173 | The waits precede the damage, and make sure that the test creates the divergence that it names. No assertion changed |
| 8534f8f | The same status and text are required. The test no longer fails if a server that is still syncing first gives another true reason |
| 64164e3 | Only an address changed |
| 8384f5a | It records that the corrected checker accepted the same records. New runs of seeds 511 and 513, each with 90 s of faults and default options, had no violation in 56,752 and 58,818 events |
