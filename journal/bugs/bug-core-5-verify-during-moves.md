# core-5: `verify --data` reports intact files as degraded while partitions move

Status: fixed

The core tester, a model, ran it during drains.

**Cause.** A move could end between the new member's answer and the former member's.

**Fix.** A failure counts only if the route is unchanged afterwards.

**Test.** `TestMoveThatEndsBetweenTwoAnswersIsNoDamage` failed with the repetition removed. The script passes.

**Cost.** One more catalog request for each damaged block.
