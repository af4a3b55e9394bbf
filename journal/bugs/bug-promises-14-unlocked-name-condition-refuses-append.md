# promises-14: `RequireUnlockedName` refuses a concurrent append

Status: fixed

Found by a tester, a model, who compared the documents with those of v0.2.0.
It breaks GO10.

**Cause.** This is the cost of the fix of calls-10: the client rebases such a merge, which moves no append.

v0.2.0 passes the script, because it ignores the condition. The tester attempted no fix.

**Test.** `TestAppendThatRequiresAnUnlockedNameIsMoved`

A fixer, a model, read it and wrote no code. The client could move the append itself, but the catalog records `AppendShift` only for a merge, so `Resolve` would
report 0: a wrong answer instead of a refusal. A condition in the merge request would be ignored by a leader of v0.2.0.

**Fix.** At feature level 3 every leader knows that condition, so the merge request has it. The combiner gates the names as a commit does, until the patch has its answer.
