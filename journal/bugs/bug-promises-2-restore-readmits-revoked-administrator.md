# promises-2: a restore readmits a revoked administrator

Status: open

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

**Narrowed.** The leader now asks the witnesses for their saved lists until half have the revocation, or a lowered grant. That intersects the majority that an unforced restore
reads, and a restore no longer counts a witness whose list is unreadable. So a command that returns without a warning outlasts every unforced restore. After 10 s,
or half of its timeout, it warns and names the servers. It needs no new format. `TestLossOfAccessOutlastsARestoreUnlessItsCommandWarns` covers both outcomes.

**Tried and undone: exit code 1 instead of the warning** (c6a24b5b). That closes the bug, as for a commit: what is acknowledged is durable. But the revocation is in effect either way, and
the regression script of an earlier bug, which revokes a user while every block server is paused, then failed, as an operator's script would during an outage.

Requiring `--force` whenever any server is silent was rejected: a large cluster always has one, and all witnesses may have been down at the revocation.
Recording at level 3 who added each user, so that a late revocation also ends those users, was rejected too: the readmitted administrator evades it by revoking their own name first.

**Cost.** A revocation takes one fetch and two fsyncs on the block servers longer.

**Test.** `test/bugs/testdata/promises/restore_readmits_revoked_administrator.sh`
