# access-4: A revoked administrator still deletes files and adds an administrator

Status: fixed

Found by the access tester, a model. Administrators were checked only against a list that is reloaded every second.

The catalog now checks every user's request against its state. A serving leader has applied every acknowledged revocation, and any
other replica first needs a read barrier. A barrier on the leader too would add a round trip to each commit of `admin.toml`. A
commit that has waited for a turn is checked again.

`TestCatalogRefusesARevokedAdministratorAtOnce` fails without the fix, and the tester's script passes. Cost: one cached row read
for each request.
