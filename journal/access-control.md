# Users, grants and revocation

## Problem

Clients are not trusted, a revocation must reach 600 block servers within seconds, and a get may cost no more than an
in-memory check. The alternatives below were rejected by reasoning, not built.

## Who signs

`user add` has only the administrator's file. With the CA key in that file, every operator could issue a server
certificate and none could be revoked. The catalog replicas hold the key instead: they already decide every access. The
cost is that a stolen catalog configuration can issue any identity. Renewal then needs only the caller's own certificate.

## What is revoked

- By name: adding the name again would readmit the stolen key.
- By certificate serial number: a thief who renews first escapes, unless every renewal is tracked.
- By a per-name generation: a catalog restored from a backup would issue the same generation again.
- Chosen: a random credential ID in the subject, which renewal keeps.

Nodes hold a denylist, so a new user works at once. They poll every second, independently of the heartbeat interval,
which derives from the settings. The list is not stored on block servers, because an old disk would bring back an old
list; a restarted server refuses users until its first fetch. On an 8-core VM shared with other work, an open connection
to a block server was refused 0.16 s and 0.55 s after the revocation in two runs.

## Where grants are checked

Inside the commit's log entry, so a refusal is a logged result and a resent request cannot commit after it (R7). Grants
name paths and not inodes, so that they can precede the directory and survive its deletion.

Four places needed more than a path check:

- The combiner commits as a server, and its conflict reply carries the current root. It now authorizes each patch before
  it folds or refuses any.
- A user without a grant could take turns on a contended file and delay its writers by 2 s each.
- Alerts of garbage collection name damaged files. Only administrators get them.
- Base versions and pins name no path. They follow parent pointers, except when the base is the target's current version.

## A defect found while testing data directories

A catalog replica opened its state, which writes to it, before the Raft log's owner was checked. A read-only check of
the log now comes first.
