# promises-11: audit sequences jump at a restore

Status: open

Found by a tester, a model, who compared the documents with those of v0.2.0.
It breaks A20: the sequences were 1, 2 and 1099511627777.

**Cause.** This is the cost of the fix of operations-6. A restored catalog does not know the last sequence that was issued.

v0.2.0 passes the script, but issues sequences twice. The tester attempted no fix.

**Test.** `test/bugs/testdata/promises/restore_leaves_gap_in_audit_sequences.sh`
