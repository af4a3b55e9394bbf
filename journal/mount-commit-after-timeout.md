# A commit that outlasts the timeout of its `close`

`TestOutage` failed twice on an overloaded 32-core VM: `close` returned `EIO`, and no recovery name appeared.

The logs suggest the cause. The timeout of `close` includes the search for other holders, and that of its commit starts afterwards. The commit was still retrying when the watchdog
had answered, and succeeded under the file's name when the catalog returned 0.4 s later.

A timeout that abandons a draft now cancels its commit. `TestAbandonedCommitIsNotSentAfterTheOutage` fails without the cancellation. A request that was already sent can still take effect.
