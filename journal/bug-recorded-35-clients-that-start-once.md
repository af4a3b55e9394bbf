# recorded-35: 2,000 clients that start at once are not all served within a minute; 9,000 collapsed 120 servers in v0.2.0

Status: open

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

**What remains.** The change met the target three times of three, but its prototype missed it. The speed of the cores varied: a fixed
loop took 0.5 to 0.6 s around that run, and 0.3 to 0.5 s around those three. Whether the slower cores sustain the warm load was not
measured. The case of 9,000 clients on 120 servers was not repeated.

**Restarts.** With the change, load-1's script passed once, after 40 s, and **missed once,** with 293 of the required 303 publishes/s after
60 s. That run served only 379 before the restart. Without the change it passed its one run, after 40 s. The clients are over a minute old
at the restart, so they no longer defer for this reason. With every node restarted, the one run with the change passed after 40 s.

**Test.** `TestSlowGetDefersOperationsOnlyOfANewClientWithSlowHandshakes` failed without the change. No script shows the rest in 30 s.

**Cost.** A deferred operation can wait half of its timeout, or 5 minutes without one.
