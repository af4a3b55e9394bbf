# promises-1: a quota publishes a partial save

Status: open

Found by a tester, a model, who compared the documents with those of v0.2.0.
It breaks M8 and M10. After `EDQUOT` from a write, `close` succeeded, and 900,000 of 2,400,000 bytes replaced the file.
There was no local copy. With no lock, `flock` or a lock on the whole file, the file was unchanged.

**Cause.** Since connectors-21, `editsDatabase` takes every holder of a range for a database, unless it opened with `O_TRUNC`.

v0.2.0 passes the script. The tester attempted no fix.

**Test.** `test/bugs/testdata/promises/quota_publishes_partial_save.sh`
