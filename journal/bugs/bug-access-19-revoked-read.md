# access-19: A revoked user's read waits as in an outage

Status: fixed

The access tester, a model, revoked a user with an open file.

**Cause.** The servers' refusals counted only under a fresh route, which the catalog refused too.

**Fix.** A read that a server keeps refusing fails with the catalog's refusal.

**Test.** `TestGetOfARevokedClientFailsAtOnce` failed without the fix. The script passes.

**Cost.** None.
