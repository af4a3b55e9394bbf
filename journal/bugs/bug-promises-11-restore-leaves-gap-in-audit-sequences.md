# promises-11: audit sequences jump at a restore

Status: fixed

Found by a tester, a model, who compared the documents with those of v0.2.0.
It breaks A20: the sequences were 1, 2 and 1099511627777.

**Cause.** This is the cost of the fix of operations-6. A restored catalog does not know the last sequence that was issued.

v0.2.0 passes the script, but issues sequences twice. The tester attempted no fix.

**Fix.** Sequences cannot be both consecutive and unique: the records after the backup are lost, but may have been exported. Storing the last sequence
on the witnesses would only shorten the gap, because they lag by a second. What an exporter needs is to tell this gap from a late export. So each era now begins
with a record, `BeginEra`, that names the previous sequence, and the promise says so. That also puts restores and `trust-disk` in the log, which lacked them.

`TestFirstAuditRecordAfterARestoreExplainsTheJump` covers it.
