# calls-13: `server drain` keeps waiting after the drain is canceled

Status: fixed

A tester, a model, suspected it from reading. The command only counted the server's partitions, and printed its progress for ever.

It exits 1 once the server is active again. `TestWaitingDrainEndsWhenItIsCanceled` was seen to fail before the fix. No cost.

A new tester, a model, canceled two waiting drains and two removals, which exited 1; one of each that was not canceled
exited 0.
