# recorded-31: A user who knows a block's digest can read it without a grant

Status: open

Collected from the journal by a model: A known digest reads its block without a grant; guesses confirm overwritten bytes. A3, A6, E47; docs/access.md:53.

No fix was attempted in code. A block has no path, and clones share it, so a server can check only a capability that the catalog issued
with the version. Released clients send none, so requiring one needs a feature level that refuses them (U8). It would also have to expire
to cover the script's case, which ends the reads of an open version (GO2) during a catalog outage.

**Considered again at feature level 3, and not coded.** A capability need not expire. The catalog could sign the user, the family and the revision with each lookup, and servers already get each user's last
loss of a grant with the revocations, so they could refuse an older signature. But it has to pass through every request for a block, the relays, and the proxies' shared downloads and cache, which would need the signing key.
Each loss of any grant would also make all of the user's open files fetch a new one, and end those that were deleted or moved meanwhile. It would close the script's case, and not the confirmation of a guess within a family.
Proxies alone are no remedy, since clients also reach block servers directly.

**Narrowed with proxies: a user without any grant is refused.** The identities that every node fetches with the revocations now list such users. A block server or a proxy that finds its caller there asks the catalog, as for
uploads, so a new grant works at once. Everyone else pays one search of a list that is usually empty. The script passed with it, and `TestUserWithoutAnyGrantCannotReadKnownBlocks` is its regression test. The script now leaves the user
another grant, which is the case that remains.

| for that case | why it was not built |
| --- | --- |
| Proxies check each family with the catalog, and cache the verdict | Large reads go directly to 1,200 servers, which would each ask for themselves: up to one catalog request for each read |
| The same, only for users who have ever lost a grant | A digest never expires, so in time that is most users, for ever |
| Signed capabilities, as above | They remain the only complete remedy. Mounts of different users share directory entries through the proxies' cache, which would then have to sign too |

**Its cost.** A server that is cut off between `user add` and the first grant keeps the user on that list, and cannot ask the catalog, so it refuses their reads until it is back. A test that paused a server just after
a grant found this. Proxies relay only revocations, because they must not be able to widen access.
