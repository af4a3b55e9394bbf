# calls-9: A second `Adopt` loses the attributes of a purged base

Status: fixed

A tester, a model, suspected it from reading. A truncated clone with mode 700 was committed with 644, because `Adopt` did not copy `purgedBase`.

It does now. `TestSecondAdoptionKeepsTheAttributesOfAPurgedBase` was seen to fail before the fix. No cost.
