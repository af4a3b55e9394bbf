# recorded-39: Under overload from 2,000 clients, most reads can fail

Status: open

Collected from the journal by a model: Overload from 2,000 clients leaves 12 of 67 reads/s (hard disks), or 7 of 12,409 (flash, before a load generator fix); slow gets on the servers are unexplained. O11, E33; overload.md:67. [limit added after a failure]

No fix was attempted: time ran out.
