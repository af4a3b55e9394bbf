# Where an operation's time goes

The table of [the baseline](full-size-baseline.md) came from a patch that timed one publish in 20 and one read in 100, and could not time the reads of
open files. Every run at full size needs that table, from dozens of processes, for each phase of the run.

| question | options | choice |
| --- | --- | --- |
| Where are calls timed? | In the transport, a proxy's forwarding hides the method. In each client package, every new call needs a line | In `rpc.Method.Call`, through a value of the context. Only the outermost call counts |
| Calls overlap: a put has three | Summing them exceeds the latency, and the critical path is unknown to the client | Each instant is divided equally among the kinds in flight, so a column adds up to the latency, with "in no call" as the rest |
| How do processes merge? | Percentiles do not merge. Samples miss the slowest 1% of a short phase | Sums for each latency, rounded up to two digits. They merge exactly, and a group that straddles a percentile counts in proportion |

**Wrong guess:** that the operation's context reaches every call. In the first run a read had no gets at all: a download belongs to the client,
because readers share it. A reader now reports its wait for one, as `get-node` or `get-data`, so those rows count waits and not tries.
A `Reader` also kept the context of the operation that had opened it, which `Reader.WithContext` replaces.

The generator's own delay has its own row. On a VM at a load average of 150, it was 0.9 ms of a typical read's 3.6.
