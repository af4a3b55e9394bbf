# mappers-1: A killed program that mapped an inherited descriptor publishes a part of its writes

Status: fixed

A tester, a model, found this regression from [runs-4](bug-runs-4-unrelated-kill-fails-mapper.md) (M5). A launcher mapped a file and ran a worker, which mapped the
inherited descriptor. Both closed their descriptors, the launcher exited, and the worker was killed after half of its writes.

**Cause.** `mayBeOrphanOf` ruled out every process that had called `execve`, which removes mappings but not descriptors.

**Fix.** It does so only if no process but the opener has closed a descriptor of the handle. Cost: none.

**Test.** `testKilledMapperAfterExec` failed without the fix, and passes with it, as does the tester's script.

The tester repeated its script on the fix, and the writes went to a recovery name.
