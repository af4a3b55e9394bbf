# core-8: Removed block servers still acknowledge a running client's uploads

Status: fixed

The core tester, a model, cut three servers from everything but a mount, and removed them. A later save was acknowledged and lost.

**Cause.** Only the catalog or a peer tells a store of a new generation, and the client kept its routes.

**Fix.** A server says in its response to a put if the leader may count it as down. If all three members do, the client asks the
catalog for the route, and rewrites the blocks if it has changed. Without an answer it continues, and asks again before the
commit, which fails if those stores have left the partition. Refusing puts without contact was rejected, because every catalog
outage would stop uploads. The servers judge by their monotonic clocks, so three that were all suspended with their clocks, and
cut off, still acknowledge for 1.5 s. Earlier releases neither send nor read the field.

**Test.** `TestPutOnRemovedServersIsRewrittenOrNeverCommits` failed without the fix.
`TestServerKnowsBeforeTheLeaderThatItMayCountAsDown` covers the server. The script passes.

**Cost.** During a catalog outage, a transaction's first puts take a second longer.
