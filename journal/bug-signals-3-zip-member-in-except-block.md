# signals-3: A zip member that is written in an `except` block is not committed

Status: open

A tester, a model, found it while it tested the fix of turns-1 (U8). If the block began after `fsspec.open`, closing the member raises the handled
exception again. fd9302c commits the archive with fsspec 2026.9.

**Cause.** Probably, the archive's file takes an exception that began after its open for a failure of its writer. No fix was attempted: time ran out.

**Test.** `zip_member_in_except_block_is_refused.sh` shows it, and its control passes.
