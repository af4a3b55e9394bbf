# promises-16: a killed writer changes the files of a WAL database

Status: closed. The change is deliberate, and the changelog records it. Its script is in commit 0c21937.

Found by a tester, a model, who compared the documents with those of v0.2.0.
It breaks M5: `NAME-wal` had the killed process's unsynced writes. The database passed its integrity check, and had only the committed row.

**Cause.** This is deliberate since writes-10 and writes-11, because withholding those writes corrupted databases.

v0.2.0 passes the script. The tester attempted no fix.

**Test.** `test/bugs/testdata/promises/killed_writer_changes_wal_files.sh`
