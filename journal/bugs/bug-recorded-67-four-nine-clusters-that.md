# recorded-67: Four of nine clusters that shared a full file system stayed unhealthy

Status: fixed

Collected from the journal by a model: Four of nine clusters sharing a full file system stayed unhealthy, with stalled sweeps. P14; independent-check.md:70. Probably = store-5

**Rerun**, by the block store's developer, a model. Four clusters under `studio` and uploads filled one tmpfs of 440 MiB, and one block server of each was killed. Another program then took every free
byte until the load ended. After that the clusters' files were deleted, and their status was watched for 40 s.

| Release | Result |
|---|---|
| v0.1.0, one run | the sweeps of all four stayed stalled, as recorded, and no space returned |
| v0.2.0, one run | the sweeps continued, but no space returned, as in [store-5](bug-store-5-lost-ballast.md) |
| this one, two runs | the sweeps continued, and `cluster_full` ended within 10 s |

The killed servers stayed down in those runs, because `dev start` could not write its PID file. In one run of this release without the other program they restarted, and all four clusters were healthy within 10 s.

So earlier changes have fixed it; they were not bisected. store-5 has its test.
