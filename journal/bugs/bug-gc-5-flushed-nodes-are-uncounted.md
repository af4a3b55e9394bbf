# gc-5: Flushed nodes make an uncommitted file exceed three times its size

Status: fixed

The tester of garbage collection, a model, found it. Only written data counted toward the next generation.

Nodes and compactions count too, and after a flush any write can start a generation, also one that overlaps nothing.

`TestFlushedNodesCountTowardTheSpaceOfARewrittenFile` failed without the fix. The script passes. Cost: a file that is
flushed often uploads its live bytes again more often.
