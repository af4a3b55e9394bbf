# recorded-53: Stalled connections and paused forwarders delay other requests by 1 s

Status: open

Collected from the journal by a model: Every twelve stalled connections delay readers by 1 s; a paused forwarder delays a put equally; mid-frame cancellation closes shared connections; refused small puts abandon copies. P4; read-path.md:39, put-protocol.md:74, transport.md:23.

No fix was attempted: time ran out.
