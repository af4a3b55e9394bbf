# gc-8 (= library-11): An open, deleted version is freed when the lease rolls over

Status: fixed

The testers of garbage collection and of the library, both models, found it. The pin was new to the succeeding lease,
and a version whose file is purged needed a read grant on `/`.

The cause and the fix are those of [gc-1](bug-gc-1-pin-refused-after-move.md). `TestRolloverKeepsThePinOfAPurgedFile`
failed without the fix. Both scripts pass.
