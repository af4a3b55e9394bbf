# mirror-5: a restore, or a clone from a snapshot, sends data that the destination has

Status: open

With a file of 1,000,000 bytes, each of these sent all of it: `restore` of a replaced version, `restore -r` after `rm -r`, `restore -r --snapshot`, and `clone --snapshot`.
The destination had the content as a retained version or in a mirrored snapshot, and now stores it twice. A failback sends the old contents of `before-failback` likewise.

**Cause.** Only the files of the position are references. A mirrored snapshot is a pair of equal trees too, but the generation does not fence its removal. Nothing was tried.
