# recorded-41: The client's overload limiter ignores lookups and clients with one call

Status: open

Collected from the journal by a model: The client limiter ignores lookups and single-call clients, and refuses only behind 256 calls; per-request timeouts let operations finish late. O11; overload.md:45, put-protocol.md:70.

No fix was attempted: time ran out.
