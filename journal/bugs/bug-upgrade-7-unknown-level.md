# upgrade-7: Before `upgrade finalize`, a save that has waited out an outage is refused

Status: fixed

Found by the upgrade tester, a model.

The mount assumed level 2 when it could get no lease, and then sent an inode path to a catalog at level 1. It now uses absolute paths, which every level accepts, until a lease has shown level 2.
It asks for that lease when it starts, so a mount on a finalized cluster never falls back.

Test: `TestPathsAreAbsoluteWhileTheFeatureLevelIsUnknown`. It fails without the fix. The bug's script passes.

Cost: a mount opens its lease at the start instead of at its first call.
