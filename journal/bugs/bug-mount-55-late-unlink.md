# mount-55: An interrupted `unlink` removes a later save

Status: fixed

Found by a fixer, a model, who read every handler for the mistake of holders-4. Processes that removed and created files got SIGTERM
while the catalog was down. After their exit, the mount was paused while the catalog restarted and another client saved each
file. Then 12 of 100 files disappeared, in two runs. Shorter trials of `rename` and of `open` with `O_TRUNC` lost none. The documents
allow a failed call to take effect later.

By reading, the handler's commit met a conflict with the save, and the handler repeated it on the new version.

`unlink`, `rmdir`, `rename`, `O_CREAT`, `O_TRUNC` and changes of attributes now check that their request has no answer before they
start or repeat a change. A commit that has already started may still take effect. Cost: none.

All seven cases of `TestAnsweredRequestChangesNoEntry` failed without the fix, and pass with it.
The same two runs lost none of 100 files with it.

A new tester, a model, tried the fix. In the same four runs, 1,463 rounds of a save by rename, an `unlink` and a creation read back correctly, with `EIO` only in the runs with outages; the race with another client's later save was not repeated.

A new tester, a model, repeated the race with a later save for `unlink`, `rename`, `truncate` and `O_TRUNC`, and lost none of 144 files in six outages.
