# signals-3: A zip member that is written in an `except` block is not committed

Status: fixed

A tester, a model, found it while it tested the fix of turns-1 (U8). If the block began after `fsspec.open`, closing the member raises the handled
exception again. fd9302c commits the archive with fsspec 2026.9.

**Cause.** The archive's file took an exception that began after its own open for a failure of its writer.

**Fix.** When a member closes the archive, only an exception that began after the open of that member aborts it.

**Test.** `test_zip_member_that_is_opened_in_an_except_block_commits` was seen to fail without the fix. It and the script pass with fsspec 2022.11 and 2026.9.

**Cost.** None.

After this fix, a new tester, a model, saw a member that a `finally` clause wrote commit, and a new exception abort the archive, but not the
handled one raised again (wrappers-6).
