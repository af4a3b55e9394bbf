# segments-1: The tail of an active segment that was absent for one start is never replayed

Status: fixed

Found by a tester, a model, beside the fix of backups-3. After a SIGKILL, the active segment was absent for one start and was then put back. That start had sealed it
at its indexed length, so the later records, a last copy, were deleted with the segment.

**Fix.** A start also replays a sealed segment whose file is longer than the index knows. `TestTailOfASegmentThatWasAbsentAfterACrashIsReplayed` failed without the
fix, and the tester's script passes. It costs one more `stat` for each segment at a start.
