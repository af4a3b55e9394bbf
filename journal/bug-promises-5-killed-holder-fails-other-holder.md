# promises-5: a killed holder fails the holder of another range

Status: open

Found by a tester, a model, who compared the documents with those of v0.2.0.
It breaks L3, L4 and L5. The survivor got `EIO` from `write`, `fsync` and the unlock, and its range was only in the recovery name.

**Cause.** This is the cost of the fix of mount-7: the holders share one draft, which is diverted whole.

v0.2.0 passes the script, but commits the killed holder's writes too. The tester attempted no fix.

**Partial fix.** A developer, a model, made each handle record the ranges that it writes. After the diversion, the mount repeats a live holder's writes on the committed version,
if all are within its exclusive ranges and no other handle wrote those bytes. Both cases of `TestWritesBesideKilledHolder` failed without that, and pass with it, as does the first script.
`testHolderBesideKilledHolder` had required the `EIO`, and now does so for an overwritten range.

What remains: writes outside the holder's ranges, over 64 MiB or 4,096 ranges, and drafts with mappings, appends, truncations or changed attributes. Those may depend on the killed holder's writes.
`promises-5_killed_holder_fails_writer_outside_range.sh` shows the first.

A new tester, a model, saw the survivor keep its writes beside remote commits, remote renames, extensions and a second kill, but found mappers-2 and mappers-3, and saw the release of a second lock of a killed process commit them early (mount-53).
