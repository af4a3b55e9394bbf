# promises-2: a restore readmits a revoked administrator

Status: fixed

Found by a tester, a model, who compared the documents with those of v0.2.0.
It breaks BR10. An administrator was revoked while three of four block servers were down. A restore while the fourth was down
needed no `--force`, although the guide said that only a forced one gives access back. The administrator added another, who
could still read after the fourth server had returned.

A forced restore without any block server serves only after `trust-disk --force`. The revoked administrator then deleted a file.
If the servers start instead, the revocations apply within moments; one lookup succeeded before that.

**Cause.** Only block servers save the list outside the catalog. `user revoke` waits for none of them, so the majority that a
restore asks need not include one that knows.

v0.2.0 has it too. The tester attempted no fix.

The script's case has no fix within the other promises. The backup and the three servers are as in a run without the revocation, in
which BR5 and BR6 require the restore and the user's access. Refusing `user revoke` while most servers are down would break A8.

Two partial fixes were considered and not coded. Refusing `user add` until every server has answered would pass the script, but leave all other
access, and the administrator could remove the silent server. Revoking the users that the audit log attributes to that administrator would leave
their other changes, and at level 1 the log does not show which additions followed the restore.

**Fix.** That argument holds only for a revocation that was acknowledged while one server knew it. So the revocation still takes effect at once (A8), but
is acknowledged like a commit: once it is durable. The leader asks the witnesses for their saved lists until half have it, which intersects the majority that an
unforced restore reads. A restore no longer counts a witness whose list is unreadable. After 15 s the command exits 1, says that the change is in effect,
and names the servers. A lowered grant waits in the same way. It needs no new format, so it also works at level 2.

Requiring `--force` whenever any server is silent was rejected: a large cluster always has one, and all witnesses may have been down at the revocation.

**Cost.** A revocation takes one fetch and two fsyncs on the block servers longer, and fails while most witnesses are down. A forced restore can still
lack it, as its guide says.

`TestAcknowledgedLossOfAccessOutlastsARestoreWithoutAnyOneServer` covers both outcomes.
