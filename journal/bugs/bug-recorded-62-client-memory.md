# recorded-62: A Go client with 64 readers uses 578 MiB unless `GOMEMLIMIT` is set

Status: not a bug

A model collected it from the journal.

The buffers are bounded, and 236 MiB were live in that measurement. The rest is the headroom of Go's collector, which a
library must not configure for its program; the guide says so. GO13 promises a bound at any file size, which holds for
each file. Nothing was changed.
