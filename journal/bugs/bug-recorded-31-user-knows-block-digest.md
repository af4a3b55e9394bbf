# recorded-31: A user who knows a block's digest can read it without a grant

Status: open

Collected from the journal by a model: A known digest reads its block without a grant; guesses confirm overwritten bytes. A3, A6, E47; docs/access.md:53.

No fix was attempted in code. A block has no path, and clones share it, so a server can check only a capability that the catalog issued
with the version. Released clients send none, so requiring one needs a feature level that refuses them (U8). It would also have to expire
to cover the script's case, which ends the reads of an open version (GO2) during a catalog outage.
