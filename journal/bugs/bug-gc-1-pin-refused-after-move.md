# gc-1 (= history-3, library-1): An open version is freed after its file moves outside the user's grants

Status: fixed

The testers of garbage collection, histories and the library, all models, each found it. A user opened a file, and an
administrator moved it out of the user's grants and deleted it before the next renewal. The read failed with a false
"lease expired", and a pending clone was refused.

A pin travels with the next renewal, and was authorized by the file's path at that time.

Each renewal carries the checksum of each pinned root, and the leader accepts a matching checksum in place of a grant:
only a client that has opened the version knows it, and it can already read the blocks. Accepting all pins would turn a
guessed version number into a base. At feature level 1 every replica repeats the check of the grants, so the leader
removes the refused pins and logs the renewal as an administrator's, which v0.1.0 applies identically. After a refusal
of permission, `Commit` renews and tries once more, because a base is authorized by its pin. A renewal at each open was
rejected: it costs a log entry, and misses gc-8.

`TestVersionThatLeavesTheGrantsBeforeItsFirstRenewalStaysPinned` and `TestCloneCommitsAfterItsSourceLeavesTheGrants`
failed without the fix. `TestPinWithoutAGrantNeedsTheRootChecksum` covers wrong checksums at both levels. The five
scripts pass.

Cost: 8 bytes for each pin in a renewal, and a renewal and a second attempt for a denied commit. Both the client and the
leader need the fix.
