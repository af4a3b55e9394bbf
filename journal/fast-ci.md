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
for each lease, from its next renewal. The failing run's log showed a second election, of unknown cause, so the status came from a leader that had seen no renewal yet. The failure was not reproduced.
The test now waits for that renewal, as the guide tells operators to.

## Second reading of six changed tests

A reader who wrote none of these changes asked of each whether it is as strict as before.

| change | verdict | now |
| --- | --- | --- |
| The upgrade test waits for a renewal | The old assertion was wrong, but 3 minutes would have hidden a client that skips 25 renewals | 10 s, counted from the last change of leader |
| The test of an unknown outcome puts a hole | As strict for its subject: the commit is sent and unanswered, and `resolve` must agree with the readers. It never read the content, so the hole removes no assertion | unchanged |
| A proxy that is cut off from the catalog may delay a commit by 8 s, not 5 | Weaker. In 300 runs in virtual time the delay is 6.21 s: the proxy's one try lasts until its connection times out, since no replica can tell it of another leader. Giving up between tries after 3 s of silence changed nothing, for that reason. The manual said "about a second" | 6.5 s, and the manual says so. **5 s is not restored:** the proxy would have to cancel a try while no replica answers its probes |
| The overload test ignores its first 1.5 s | Weaker than needed. The original workload still has 4,640 timely commits in its first 2 s, against 4,000 required. Only its bound of 800 commits in progress fails, at 2,046, because the initial window is 2,048 [by design](credit-windows.md) | The original throughput in both halves of the run; at most the initial window from the start, and 800 after 1.5 s |
| The simulated operator always forces | As strict as v0.3.0, where each removal had that effect, but the default path, with its waits for pings, never ran in the simulation | It forces only after an unforced request has failed. 20 seeds pass. The oracle still excuses a read that an unforced removal made fail |
| History runs set `retained_quota_factor` out of reach | As strict as before: any refusal that current versions do not explain is still a violation. Allowing those that name the setting would be weaker. The limit itself is checked only by `retained_bytes_test.go` and the CLI's test, without faults | unchanged |

## Second reading of all changed tests

Another reader went through the removed lines of the 79 test files that had changed since dc684ffe. Changes that only follow a new signature or lower a limit are not listed.

| change | verdict | now |
| --- | --- | --- |
| The simulated operator resumes collection while a proxy is down | The old condition was wrong: the guide requires only the block servers. It is the operator's precondition, and no assertion changed | unchanged |
| `TestLargeCycleDelaysTheNextPeriodicOne` times a full pass | Weaker: 4 ± 1 cycles had bounded the delay on both sides, and the new test only from below | The next cycle is released from 1.5 to 3.5 s after the sweep |
| A repair's destinations may overlap its sources on 18 disks, not 0 | Weaker than needed. 0 does not hold, because the planner rounds small reads down, but there are 7, and their bytes were unchecked | At most 7, each of which reads at most a quarter of what it writes |
| A paced commit may take up to another round trip | Weaker, for a deliberate trade: 0.70 packets a millisecond, where the limit was 1.1. At a round trip of 2 ms it takes 5.8 ms, and the limit had gone from 5 to 7 | Half a round trip, so 6 ms. **5 ms is not restored** |
| The simulation at full size has 33 proxies, not 16 | Half the load for each proxy. It is stricter otherwise: recovery in 2 s instead of 3, a start at the full load, a third of the racks, and no running server declared down | unchanged; `-proxies 16` was not run again |
| The test of a lagging follower is replaced | Stricter: no read above 80 ms, where 249 could exceed 100 ms, and a silent follower is added | unchanged |
| Three tests of screened commits run only at level 2 | Level 3 has no screening. Its read limit has tests at both levels, and one with a concurrent commit | unchanged |
| Collection tests purge a file to have its family marked whole | They follow the design, in which a write alone no longer does that, and assert so | unchanged |
| The hard disks' goodput under overload is the mean of four runs | As strict for the expected goodput, with the same bounds, and each run must recover. One bad run no longer fails it. Read, not run | unchanged |
| The test of the hedges' rate delays lookups outside the proxies | As strict for the clients' hedging, and it counts cancelled hedges too. It no longer covers the hedges that the proxies' own queues cause, which exceeded the bound in 2 of 30 runs. Read, not run | unchanged |
| The tests of the processor queue, of level 1's writers and of `findOutageStart` are deleted | Their code is deleted too. The readers of the old formats are still tested | unchanged |

## Two races for a port

A test cluster once found a metrics port in use. Without its log, which of these it met, if either, is unknown.

- **The probe listened.** A child that another test forks has a copy of the probe's socket until its exec, and the node cannot bind meanwhile. Allocating and at once listening, 200 times beside four forking goroutines, failed in 6 of 6 runs.
  The probe now only binds, with `SO_REUSEADDR`, which detects a listener and excludes none: 0 of 10 runs fail.
- **`TestInitCreatesAClusterThatCanGrow` ran seven nodes on their default metrics ports,** 2,000 above their own and so mostly in the allocated range, without a reservation. They now use port 0.
  Reserving each node's default port and using it for metrics was rejected: test clusters would then not notice if `metrics_address` were ignored.

The ports of a `dev up` cluster are still unreserved once that command has exited, so another cluster can take those of a stopped node. Tests that stop such nodes reserve the ports themselves.

The simulation at full size has since returned to 16 proxies, and its clients start at a quarter of the load (27035821).
