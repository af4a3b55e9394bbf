# access-15: A refused unlock disables all creates and locks of its mount

Status: fixed

Found by the access tester, a model.

The client kept the 1,025 ranges that a split had left, and each later report was refused. It now checks both limits before an unlock or a downgrade changes anything, and counts a request in flight.

Test: `TestSplitAboveTheLimitChangesNoLock`. It fails without the fix and passes with it. The bug's script passes.

Cost: none.
