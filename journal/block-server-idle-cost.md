# The cost of a lightly loaded block server

**Problem.** 1,200 nearly idle block servers used about 40 cores, 33 ms of CPU time a second each.

## Forced collections

`releaseIdleMemory` ran two collections and returned all free pages whenever a server had allocated under 16 MiB in 10 s. One server
among many always does, so the function emptied the buffer pools of servers under load, which then faulted the pages in again.

24 servers under `studio` at 20 publishes/s from 100 clients, on a shared 32-core VM. Three alternating runs of 30 s, for each server:

| | CPU time, ms/s | collections | resident, MiB |
| --- | --- | --- | --- |
| with it | 15.9, 17.8, 18.0 | 6.2 to 6.5 | 38 |
| without | 12.2, 12.3, 14.5 | 0.8 to 1.1 | 46 |

It is deleted. After a peak, the runtime now takes about four minutes to return the memory, which the soft limit still bounds.
A rule that fires once after each peak was not built: a server's memory is reserved for its peak anyway.

## Timers

A profile of 24 idle servers had 39% of the samples in the Go scheduler, 26% in its monitor thread, and 12% in the heartbeat. So the cost
is the number of times that the process wakes, about 0.15 ms and five context switches each, and not the work that it then does.
The largest source was in no profile under its own name, and was found in a dump of the goroutines: Pebble's compaction scheduler
wakes every 100 ms for each store, to notice a limit on concurrency that never changes here.

Each row adds to the one above. For each of 24 idle servers with one store, three runs of 20 s side by side on a shared 32-core VM:

| | CPU time, ms/s | context switches/s |
| --- | --- | --- |
| v0.3.0 | 8.5 to 9.0 | 200 |
| no forced collections (one separate run: 7.2), and no timer in Pebble | 6.2 to 6.4 | 149 |
| the memory limit follows collections, instead of a 200 ms timer | 5.3 to 5.6 | 128 |
| keepalives and watches instead of polls; the catalog's addresses are saved on a change, instead of a 250 ms timer for each store | 3.7 to 3.9 | 86 |
| stalled clients are checked only while a response waits for memory, instead of every 250 ms | 3.0 to 3.1 | 63 |

With 12 stores, as the studio has, it is 25 to 28 against 4.3 to 5.1 (two runs). 1,200 servers with one store used 11.1 to 11.8
cores of a quiet VM and now use 2.7 to 3.0 ([liveness.md](liveness.md)). That VM's v0.3.0 figure is well below the 40 cores
of the full-size run, whose servers had some load and clients' connections, so the gain there is not measured.

What remains is two keepalives a second with their answers, the heartbeat loop's comparison at the same rate, and the watches.
Pebble exports the scheduler without a timer only under a name that ends in `ForTest`. Its source shows that with a fixed limit each
compaction that ends grants the next.
