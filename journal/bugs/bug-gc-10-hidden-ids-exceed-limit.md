# gc-10 (= library-15): A commit within the documented limits is refused for its hidden transaction IDs

Status: fixed

The tester of garbage collection, a model, found it, as did others. Families and generations shared the limit on
operations.

They have their own limit of 160,000, which the leader checks before it proposes the commit.

`TestFullTransactionWithARewrittenFileCommits` failed without the fix. The script passes. There is no cost.
