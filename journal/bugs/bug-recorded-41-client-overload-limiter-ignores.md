# recorded-41: The client's overload limiter ignores lookups and clients with one call

Status: open

Collected from the journal by a model: The client limiter ignores lookups and single-call clients, and refuses only behind 256 calls; per-request timeouts let operations finish late. O11; overload.md:45, put-protocol.md:70.

Since load-1's second fix, slow lookups defer the operations of a client with one call, but only after an outage or a start with slow handshakes. Doing so at all times was considered and not
tried: a quiet client cannot tell overload from one slow disk, and would delay its operations by seconds in a healthy cluster.

`test/bugs/testdata/recorded/recorded-41_overloaded_lookups_finish_late.sh` shows the part about lookups: with 200 goroutines on a saturated link and a timeout of 3 s,
814 of 899 calls succeeded after more than 1 s. Its control passes. No fix was tried.

**With one timeout for each operation,** the second half of this report no longer applies. The script still shows the first: 827 of 914 calls took over 1 s, and none failed. Their queue is the client's own link, where no node sees it.
A window in the client could serve most of them at once, but only by failing others that now succeed. That was not built.
