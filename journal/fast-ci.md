# A CI of minutes

`make test` took 13 minutes on 32 cores and 23 on 8. The aim was under 10 on 32, with nothing weakened, and a pass on 2.

## Where the time went

One run of `go test ./...` with each package timed, on a 32-core VM at load averages of 70 to 220:

| package | seconds | CPU seconds |
| --- | --- | --- |
| `test/mount`, in 4 processes | 457 | 1,463, half of them at feature level 1 |
| `test/operations` | 234 | 337 |
| `test/upgrade` | 206 | 308; about 165 of its seconds compiled two earlier releases |
| `internal/client/content` | 206 | 88 |
| `test/simulation` | 204 | 275 |
| all | 547 | 3,380 |

That stage could take 106 s on 32 cores. Before it came lint and Python, and after it the race detector, one more cluster and the scripts
of open bugs, each in series and each with a tail of one package. **The machine mostly waited,** so the remedy is scheduling.

## Options

| option | why not, or why |
| --- | --- |
| `make -j` over the stages | Each `go test` then starts one package for each core, and each package one cluster for each core. Nothing bounds the sum, and the longest package remains |
| `t.Parallel` in `test/mount` | A program that one test starts inherits the other tests' descriptors on their mounts |
| A table of shards for each package | It is outdated by the next slow test |
| **One scheduler over all stages, with a process for each test** | A slot is a core or a cluster. No table of durations is needed: builds start first, then tests that take several slots, then clusters, the race detector and unit tests |

`test/runner` compiles everything in one `go list -export`, because concurrent `go` commands each compile what they share. It builds
`cowstore` once instead of once for each package, and links each package's tests once. It counts a test without a verdict as failed, so a
process that exits early with 0 cannot pass. It reads no cached result, where `go test` had skipped unchanged packages.

## Result

The first run, on the same VM at load averages of 50 to 180, with the linter and the race build not cached: **372 s** for 3,829 tests.

| stage | start; end, s | jobs | CPU seconds |
| --- | --- | --- | --- |
| lint | 0; 82 | 3 | 393 |
| build | 0; 143 | 143 | 1,284 |
| Python | 53; 128 | 12 | 165 |
| Go | 78; 335 | 474 | 2,238 |
| race detector | 196; 372 | 149 | 1,467 |

The limit is 5,547 CPU seconds over 32 cores, or 173 s, and other work had about half of the cores. The last jobs were race shards of 8 tests,
at up to 132 s, which now have 4. The changes were not timed one by one: removing feature level 1 and the scripts of open bugs is part of the gain.

Six checks failed. Five were consequences of that hour's commits. `TestConnectionLockOfAnotherMountIsExclusive` got `EINTR` from `F_OFD_GETLK`, once.

Content is now a function of a counter, so a test that has a process to itself writes the same bytes in every run. Names of temporary files,
the choices of `test/history` and the timing of real processes are still random.

## Later in the release

With the release's new tests, at a load average of about 200, a run took 720 s and 8,300 CPU seconds. `TestPermanentFault` took 355 s of them on 4 slots, and
now has 8. The simulation at full size came later, and adds 380 CPU seconds. **A run on 2 cores is untested:** one that was pinned to two cores of the
busy VM had only finished its builds after 15 minutes, and was stopped. By its CPU time it takes 50 to 75 minutes.

## A test whose upload raced its fault

`TestUnknownOutcomeIsResolved` exited 5 instead of 6 in one of five full runs. It pauses the catalog at the end of a put's input, when the last blocks are not yet uploaded. If they reach
servers that have lost contact with the leader, R5 makes the client confirm their routes, and so it rightly refuses to commit. With 3 s between the pause and the end of the input, that failure showed in 3 of 3 runs.
The test now puts a hole, which uploads nothing, and passes 3 of 3 with that delay. Why the upload was that slow in the failed run is not known. A proxy that lacks a route waits for the catalog, which would explain it.

## A status that was read before a renewal

`TestRollingUpgradeUnderLoad` failed once in six full runs: `upgrade finalize` had just named the old client's release, and `upgrade status` then listed both of that client's leases as unknown. A leader learns a release
for each lease, from its next renewal. So the named lease had ended, or the leader had changed again; the log does not tell which. The test now waits for that renewal, as the guide tells operators to.
