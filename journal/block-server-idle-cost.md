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
