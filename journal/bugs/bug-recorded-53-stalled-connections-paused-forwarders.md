# recorded-53: Stalled connections and paused forwarders delay other requests by 1 s

Status: open

Collected from the journal by a model: Every twelve stalled connections delay readers by 1 s; a paused forwarder delays a put equally; mid-frame cancellation closes shared connections; refused small puts abandon copies. P4; read-path.md:39, put-protocol.md:74, transport.md:23.

No fix was attempted: time ran out.

`test/bugs/testdata/recorded/recorded-53_stalled_readers_delay_another.sh` shows the first part. Behind 96 suspended clients, a read took 1.7 s and 2.0 s in two of three
runs, and 0.1 s in the control. The clients read parts of blocks: a whole block in the page cache needs no response memory, and such reads did not show it.
