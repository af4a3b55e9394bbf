# gc-4: After a long suspension, a commit reports `ErrAborted`, and `Adopt` fails

Status: fixed

The tester of garbage collection, a model, found it. The store's refusal of a swept transaction was passed on, and
discarded the buffer.

The refusal becomes `ErrLeaseExpired` if the lease has ended. A resumable client keeps the blocks for `Adopt` and
refuses further writes. It frees them only if another write has waited 2 s for memory, since no upload ever would.

`TestUploadOfASweptTransactionReportsTheExpiryAndCanBeAdopted` failed without the fix. The script passes. There is no
cost.
