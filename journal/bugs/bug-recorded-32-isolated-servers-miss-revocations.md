# recorded-32: Isolated block servers miss revocations, and a restore undoes one that no server polled

Status: open

Collected from the journal by a model.
Recorded in the project's journal and documents. Since [operations-16](bug-operations-16-forced-restore-readmits-users.md), one
server that has saved a revocation suffices, even if it returns after the restore.

What remains was not attempted. An isolated server could only refuse every user after a timeout, which would also end all reads of
open files during a catalog outage. A revocation that no server has saved when every catalog disk is lost exists nowhere; `user
revoke` could wait for the servers, but must also work without them.

In the script, no node that knows of the revocation runs when the servers resume. They are as in a plain catalog outage, so only that
refusal could pass it.

**Narrowed with proxies.** A server whose fetch is unanswered for 0.5 s asks two proxies, and also refuses the users in their lists. That needs no trust: the list admits nobody, is not saved,
and is dropped at the catalog's next answer. The script passed with it, and `TestBlockServerWithoutACatalogLearnsARevocationFromAProxy` is its regression test. The script now
runs without proxies, for the case that remains, in which no running node knows of the revocation.

**Examined again, and left.** Block servers could also ask each other, as they ask the proxies. That would help only a server that reaches its peers, and no replica or proxy, and it would let one faulty server deny service to every user
wherever the catalog is unreachable. It would not pass the script either, in which every running node was paused before the revocation. There, no fix is possible: the servers' inputs are those of a plain catalog outage, in which
open files must stay readable.
