# recorded-35: 2,000 clients that start at once are not all served within a minute; 9,000 collapsed 120 servers in v0.2.0

Status: fixed

Collected from the journal by a model: 9,000 new clients on 120 servers: handshakes and retries leave 12 of 600 publishes/s and stall GC, without recovery. O7, E32; full-size-run.md:51. [limit added after a failure] Probably = load-1

**Method.** A fixer, a model, used the cluster and the eight `bench studio` processes of [load-1](bug-load-1-restart-under-load-collapses.md)'s
script, but started all 2,000 clients at the full 400 publishes/s. They had 8 cores of a busy 32-core VM, and stores on tmpfs. The figure
is the rate of publishes that took under 3 s, from 40 to 55 s after the start; the target is 320.

**Cause.** The warm load takes 7 of the 8 cores, and the clients need about 60,000 handshakes. Those took 24% of the CPU time at first.
Clients admitted every operation, so each process had up to 24,000 goroutines, and requests took 1 to 2 s. Lookups then timed out on the
followers and were repeated: up to 3,700 failed tries a second, beside 3,400 answers.

**Change.** In its first minute, a client among 64 or more follows a slow request by deferring its new operations before their lookup,
if its handshakes are slow too (`blockio/startup.go`). They resume from load-1's backlog.

| Variant | Publishes/s |
|---|---|
| unchanged | 38; 368 |
| load-1's deferral after the lookup, also while a new client's handshakes are slow | 39; 123; 174 |
| deferral before the lookup, with a backlog that resumes when the deferral ends | 148 |
| the same, resuming one gap later (prototype of the change) | 197 |
| alternating runs, before the change | 405; 6; 8 |
| alternating runs, with the change | 401; 335; 369 |

**What remained.** The change met the target three times of three, but its prototype missed it. The speed of the cores varied: a fixed
loop took 0.5 to 0.6 s around that run, and 0.3 to 0.5 s around those three. Whether the slower cores sustain the warm load was not
measured. The case of 9,000 clients on 120 servers was not repeated.

**Restarts.** With the change, load-1's script passed once, after 40 s, and **missed once,** with 293 of the required 303 publishes/s after
60 s. That run served only 379 before the restart. Without the change it passed its one run, after 40 s. The clients are over a minute old
at the restart, so they no longer defer for this reason. With every node restarted, the one run with the change passed after 40 s.

**Test.** `TestSlowGetDefersOperationsOnlyOfANewClientWithSlowHandshakes` failed without the change. No script shows the rest in 30 s.

**Cost.** A deferred operation can wait half of its timeout, or 5 minutes without one.

**Fixed** by load-1's second fix, which has the tests. The block store's developer, a model, reran the cold start on an idle 32-core machine. The earlier code was not run there, nor this code on many machines.

| Case | Passed | Publishes/s after 20 s; at the pass |
|---|---|---|
| 2,000 clients, 40 servers, 400/s, 8 cores | 3 of 3, after 20, 40 and 40 s | 340, 134, 258; 340, 355, 401 |
| 9,000 clients, 120 servers, 600/s, 32 cores | 2 of 2, after 40 s | 407, 357; 575, 588 |
