# store-13: A `capacity` above the file system's space hides `cluster_nearly_full`

Status: fixed

A tester, a model, listed it as a lead, and the block store's developer, a model, showed it in a test of the leader. Stores with 80 GiB used, 5 GiB free and a
`capacity` of 1 TiB raised no alert, so the first sign was a refused upload. Other programs' files on a store's file system have the same effect.

**Cause.** The alert compared the used bytes only with the capacity.

**Fix.** It uses the lower of the capacity and what the used and free bytes imply. `status` still shows the configured capacity. Stores with a configured `capacity` that share a
file system each report all of its free space, so the alert comes later for them.

**Test.** `TestNearlyFullFileSystemsRaiseAnAlertDespiteAHigherCapacity` failed without the fix. There is no script.

A new tester, a model, filled stores with a `capacity` of 2 GiB on file systems of 600 MiB, and saw the alert at 440 MiB and the first refusal after
460 MiB.
