# operations-10: While the file system of its configuration stalls, a client opens no connection

Status: fixed

Found by the operations tester, a model. Each handshake called `stat` on the configuration under a mutex, to notice a renewed certificate.
One background check now serves all handshakes, which wait for it at most 500 ms and otherwise present the loaded certificate. A file that is not
regular is read only once.

`TestFileThatBlocksReadersDelaysNoHandshake` was seen to fail with the fix reverted; it covers the FIFO. The tester's script, which pauses a
file system, passes. Cost: one goroutine for each check.
