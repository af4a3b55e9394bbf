# One framed transport for control and data

**Problem.** A 64 KiB publish moves about 0.9 MB over three connections, and the `studio` workload adds about ten block
reads to each. On one machine the RPC layer is the largest CPU cost.

**Options.** These figures were measured before any code was written (64 KiB loopback calls on an 8-core VM); we did not repeat them.

| transport | calls/s | CPU per call |
| --- | --- | --- |
| framed TCP | 116,000 | 49 µs |
| framed TCP with TLS | 43,000 | 137 µs |
| net/http | 47,000 | 106 µs |
| gRPC | 23,000 | 220 µs |

gRPC alone would cap reads at the fastest peer's rate, so block data needs its own framing. Using gRPC for control calls
beside it was considered and not built: it means two ports, two sets of deadlines and identities, and R7 needs to know
whether a request was certainly not sent, which is simplest to answer when we own the write.

**Decision.** One framing (`internal/transport`) under a typed layer (`internal/rpc`) that has no network code. The
simulation and unit tests replace the `rpc.Caller` only, so encoding, role checks and handlers are the production ones.

- The calling goroutine writes its own frame. Small frames that meet a write in progress are queued and share a system call.
- A payload is not copied, so a cancelled call cannot return while half its frame is written. After 100 ms the connection
  is closed instead.
- crypto/tls issues one system call per 16 KiB record. `recordBatcher` groups them in pooled buffers. A `bufio` pair on each
  connection would be simpler, but at 2 x 256 KiB and 10,000 clients it is 5 GB on every server.

## The cost of a connection

A client has at most 128 connections, so with 1,200 servers most of its requests open a new one. `BenchmarkConnect`, CPU time of both
ends, one run each on a shared 8-core VM:

| handshake | CPU |
| --- | --- |
| Go's default (X25519 with ML-KEM), Ed25519 certificates | 1.67 ms |
| X25519 only | 1.21 ms |
| X25519 with session resumption | 0.93 ms |

We kept the default. At the target load that is about 0.06 core on each of 1,200 servers. The savings would cost the post-quantum key
exchange, and a ticket key shared by all servers. many-clients.md revisits this.
