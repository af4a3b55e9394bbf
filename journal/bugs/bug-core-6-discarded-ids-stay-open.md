# core-6: Discarded files of merging transactions end the client's lease

Status: fixed

The tester of the core, a model, found it. A merge request closes only its own ID.

After a merge, the client abandons the transaction's other IDs.

`TestMergeClosesTheIDsOfDiscardedFiles` failed without the fix. The script passes. There is no cost.
