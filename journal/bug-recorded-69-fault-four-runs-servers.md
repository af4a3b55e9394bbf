# recorded-69: One fault run, and four runs of 100 servers, lost their quorum for long

Status: open

Collected from the journal by a model: Fault seed 602 (2bcb914): 110,331 calls without quorum. Four 100-server runs failed; the later pass is unexplained. O7; independent-check.md:174, many-machines.md:14.

No fix was attempted: time ran out.
