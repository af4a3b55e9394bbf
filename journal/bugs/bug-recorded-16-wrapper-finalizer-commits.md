# recorded-16: A Python wrapper's finalizer, or a Samba disconnection, publishes a partial file

Status: open

A model collected it from the journal. A wrapper that called `close()` from its finalizer committed whatever had been
written.

`close()` looks for `__del__`, or a `close` of an `io.IOBase` that is being finalized, among its callers. It then
aborts, warns and raises, unless the file was also opened in a finalizer. `test_finalizer_of_a_wrapper_commits_nothing`
failed without the fix. Cost: a walk of the stack at each open and close.

The Samba part remains: Samba closes a disconnected client's files with an ordinary `close`.
A trace showed that it closes its socket, then the file, and exits with 0. We tried counting a close as a kill if the opener had
lost all TCP sockets since the open. The script passed, but a complete download that closed its socket first got `EIO` and a recovery
name, so we removed it. Limiting that to processes named `smbd` was not tried: it would be an exception to the rule that a job
which ends normally has its output under its own name.
