# recorded-3: After a remote move, a change through `..` can reach the former parent

Status: fixed

Recorded by a developer, a model, in [inode-paths.md](../inode-paths.md), as a race with the poll.

The check of `..` looks for the thread's working and open directories below the request's directory. Any lookup of the new name, between the kernel's resolution of `..`
and the request, moved them away first. `renameat(moved, "../label", AT_FDCWD, "/mount/new/moved/result")` does that by itself, and moved the former parent's file every time.

Every lookup that moves a directory now records a departure, with the former ancestors. For 2 s, a thread with a directory in the moved tree gets `ESTALE` once, after the kernel has followed,
for a request on a former ancestor or on what it has looked up there. The kernel then repeats the call. An earlier attempt failed because an absolute `mkdir` had used its one retry;
a thread that has retried, or has reached the ancestor by name, is exempt. The check also gave up after 1 s without an answer, and now waits for `--timeout`.

Test: `TestChangeThatAMoveOvertakesAppliesToTheNewParent`. It fails on fd9302c's binary and passes with the fix. The bug had no script.

A call that only looks a name up, such as `stat`, can still see the former parent in that race: the kernel does not repeat the last lookup of `mkdir`, which looks the same.
