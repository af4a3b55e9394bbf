# recorded-91: Random seeds missed several deliberate mistakes

Status: open

Collected from the journal by a model: Random seeds missed three deliberate consensus bugs, a committed closed patch, and usually a forgotten frontier. The row cache, write buffer and read groups were only reviewed. consensus-core.md:57, simulation.md:104, independent-check.md:239.

No fix was attempted: time ran out.
