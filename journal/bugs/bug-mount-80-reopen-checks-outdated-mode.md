# mount-80: A reopen through /proc checks the mode of the last lookup

Status: fixed

An independent tester, a model, reproduced what the author had noted.

**Cause.** The open has no LOOKUP, and a file's GETATTR reports the inode's known attributes, which the kernel also caches for 1 s. By its code, a private mount's filter uses
the same mode. OPEN reads the current entry, but would have to repeat the kernel's check without the caller's groups.

**Fix.** The kernel can repeat its own check: an OPEN that no lookup has preceded, and that finds another mode or owner, invalidates the attributes and answers `ESTALE`. Doing so for every open
was rejected, because the kernel repeats an open only once, and a second concurrent `chmod` would then fail it.

**Test.** `TestSharedMount/a_reopen_after_a_chmod`
