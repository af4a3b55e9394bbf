# runs-4: The kill of an unrelated process can send a mapper's output to a recovery name

Status: fixed

The lead, a model, saw `testMappingOutlivesDescriptor` fail in a full test run: a process that held a file by a mapping alone and exited normally left it unchanged (M4).

**Cause.** At the writeback of an exiting mapper, `findDyingChild` took any newer process that was being killed for its orphan. A loop of that step beside
other tests repeated it in 9 of 1,338 runs, and a debug log showed unrelated programs and forks that were dying of signals.

**Fix.** Such a process counts only once the mapper is a zombie, which keeps no children, if it has not called `execve`, which removes inherited mappings, and if its nearest ancestor from before the open is the mapper or an
ancestor of that, which alone can adopt an orphan. From reading, `inspectExit` could also take a normal exit for a kill: `/proc` gives `EACCES` for a thread
that is reaped during the call, as for a non-dumpable one. It now tells them apart. Cost: the mount lists a mapper's ancestors at its `close`.

A killed fork of one of those ancestors, such as a subshell, looks exactly like an orphan, and still counts if it dies during a writeback after the mapper's end, as docs/mount.md says.
A process that maps the file after its `execve` counts too: see [mappers-1](bug-mappers-1-killed-spawned-mapper-publishes.md).

**Test.** `testMappingBesideUnrelatedKill` failed without the fix, and passes with it. The loop then passed 1,129 of 1,129 runs. The test that failed is unchanged.

A new tester, a model, killed orphaned mappers, and found mappers-1: the writes of one that had called `execve` were published.
