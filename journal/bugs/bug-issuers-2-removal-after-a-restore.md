# issuers-2: After a restore, a replica's removal ends the certificates that it renewed after the backup

Status: open

Found on real processes by a tester, a model, who followed the manual: backup, `renew-certificate`, restore, and later `catalog remove` of the former leader.
The renewed `admin.toml` worked until that removal, and was then refused: "a removed catalog replica signed the certificate". A node's certificate is checked in the same way.

The record of a certificate is a row of the catalog, so a restore loses it, and nothing shows that until the issuer is removed, perhaps years later.
Step 6 of a restore now names `renew-certificate`, which records a new certificate: the script's control does that. After the removal, `catalog add` readmits the
issuer, or `authority.toml` issues a new file.

Not attempted in code. A certificate's time cannot tell, because a stolen key can sign any time. The leader could record each unrecorded certificate of a
current member's issuer that it sees in use, which would cover the nodes and the active users.
