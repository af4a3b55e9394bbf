# recorded-65: When 1,200 servers returned, two of three runs failed

Status: open

Collected from the journal by a model: When 1,200 servers returned, 2 of 3 runs failed, probably by a leader stall (the error was not kept); a leader kill marked two running servers down. O7, E32; cluster-map-downloads.md:32. [limit added after a failure]

No fix was attempted: time ran out.
