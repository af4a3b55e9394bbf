# mount-35: An unrelated descriptor makes `close` return before the commit

Status: fixed

Found by the lead, a model, after `TestCommitPoints/CloseDuringSpawn` read the previous version once in a full test run.

The search for holders calls `statx` on each descriptor of the processes that have started since the open, and took any error for
a possible holder. `statx` fails for a file on an XFS that has shut down. `close` then succeeded at once, and the commit ran
afterwards: with such a process on the machine, ten of ten conflicting saves closed without an error, also in v0.2.0. The search
now rules such a descriptor out by the inode number in its `fdinfo`, and ten of ten got `EBUSY`. Only a failed `statx` costs a read more.
`TestDescriptorThatCannotBeExaminedIsToldApartByItsInode` was seen to fail without the fix.

Fault tests that shut down XFS shared the machine with the failed run, so this is its probable cause, not a proven one. CPU load alone did
not repeat it in 8 processes of 200 s. A wrong guess: that `execve` clears `O_CLOEXEC` before it closes a descriptor. On Linux 7.3, a
child that was stopped inside those closes still showed the flag.
