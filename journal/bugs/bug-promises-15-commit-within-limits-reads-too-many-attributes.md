# promises-15: a commit within the earlier limits is refused

Status: closed. The change is deliberate, and the changelog records it. Its script is in commit 0c21937.

Found by a tester, a model, who compared the documents with those of v0.2.0.
It breaks LM3 and U8: 2,500 forced clones of a file with 1,000 attributes were refused.

**Cause.** This is the limit that the fix of access-1 added.

v0.2.0 passes the script. The tester attempted no fix.

**Test.** `test/bugs/testdata/promises/commit_within_limits_reads_too_many_attributes.sh`
