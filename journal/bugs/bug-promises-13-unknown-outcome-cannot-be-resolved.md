# promises-13: an unanswered administrative change cannot be resolved

Status: open

Found by a tester, a model, who compared the documents with those of v0.2.0.
It breaks CL3. `config set` exited 6 with the advice to check for the change, and no `resolve` command. The message is true.

**Cause.** Administrative calls have no transaction.

v0.2.0 has it too. The tester attempted no fix.

**Test.** `test/bugs/testdata/promises/unknown_outcome_cannot_be_resolved.sh`
