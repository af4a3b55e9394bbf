# upgrade-10: Before `upgrade finalize`, a listing keeps old extended attributes

Status: fixed

Found by the upgrade tester, a model.

A listing revalidated a known inode by its change time, which level 1 does not advance. Since [applications-1](bug-applications-1-directory-swap.md), listings supply only names.

Test: `TestEachCallResolvesCurrentNames`, "extended attributes of a listed name", at level 1. It fails on fd9302c's binary and passes with the fix. The bug's script passes.

Cost: that of applications-1.
