# fleet-3: With one voter, a learner that never started stopped GC

Status: fixed

Found by a tester, a model, on d2eca42. It shows on fd9302c too. `ConfirmGCInput` needs a second replica's answer if there is a second
replica, and counted learners. It now skips a learner that is down; one that runs still confirms or contradicts the leader.

`TestGCInputNeedsNoLearnerThatIsDown` was seen to fail without the fix, and the tester's script passes. Cost: while its learner is
down, a single voter's input is unconfirmed, as it is without a learner.

A new tester, a model, saw a deleted file freed with the learner absent, after a restart of the voter, and after the
learner's start, and `verify --data` passed.
