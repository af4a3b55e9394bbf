# recorded-73: Under permanent faults at 4 MiB, five of six clusters missed the read limit

Status: open

Collected from the journal by a model: `faults permanent` at 4 MiB missed the read limit in 5 of 6 clusters. O6; partial-failures.md:132.

The lead, a model, ran 12 cases at 4 publishes/s, two clusters at a time on 12 cores of a 32-core VM whose load average was 140 to 280.
No request failed. **Eight missed a limit:** seven had a publish p99 of 3.2 to 5.1 s, and six a read p99 of 0.7 to 1.2 s, against 0.04 to 0.31 s before their faults.
That run cannot tell the faults' cost from the other work's. No fix was attempted.

**No script.** It has shown only on saturated machines. A script would have to saturate its own, and could not tell the fault's cost from that of its load.
