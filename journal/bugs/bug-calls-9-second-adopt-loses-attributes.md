# calls-9: A second `Adopt` loses the attributes of a purged base

Status: fixed

A tester, a model, suspected it from reading. A truncated clone with mode 700 was committed with 644, because `Adopt` did not copy `purgedBase`.

It does now. `TestSecondAdoptionKeepsTheAttributesOfAPurgedBase` was seen to fail before the fix. No cost.

A new tester, a model, let a lease expire and adopted the file three times: the clone of a deleted base kept mode 700.
