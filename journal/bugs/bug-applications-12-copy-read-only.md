# applications-12: `cp -a` of a read-only file fails for every user but root

Status: fixed

Found by the applications tester, a model.

Setting an ACL gave `EACCES`, because the mode was checked before the namespace. The order is reversed, so `cp` gets `EOPNOTSUPP`, which it accepts.

Test: `TestModeBits`, "a read-only file". It fails on fd9302c's binary and passes with the fix. The bug's script passes.

Cost: None.
