# mount-80: A reopen through /proc checks the mode of the last lookup

Status: open

An independent tester, a model, reproduced what the author had noted.

**Cause.** The open has no LOOKUP, and a file's GETATTR reports the inode's known attributes, which the kernel also caches for 1 s. By its code, a private mount's filter uses
the same mode. OPEN reads the current entry, but would have to repeat the kernel's check without the caller's groups. No fix was attempted.

**Test.** `test/bugs/testdata/remaining/mount-80_reopen_checks_outdated_mode.sh`
