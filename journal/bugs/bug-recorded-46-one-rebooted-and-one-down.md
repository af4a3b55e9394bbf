# recorded-46: The catalog stops with one of three replicas rebooted and one down

Status: open

Collected from the journal by a model.
Recorded in the project's journal and documents. No fix is possible within C12. A rebooted replica cannot prove that its disk is
current, and the replica that is down may hold the only other copy of a commit. Serving could then lose that commit, so the
catalog waits, and `status` names the replica and `trust-disk`.

A replica could leave its marker with a peer at an orderly shutdown. That was not built: it proves nothing once the replica has started
again without reaching that peer, and it does not cover a crash.
