# Revoking the keys of a removed catalog replica

**Problem.** The leader signs certificates, so each replica's `node.toml` had the CA key. A removed replica's file added an administrator
(recorded-29). Its own certificate was as bad: a node outside the membership may send Raft messages and witness records, because a new replica must.

| option | result |
| --- | --- |
| Sign only with `authority.toml` | Rejected. `user add` and `renew-certificate` would stop working as documented |
| A removed replica erases its keys | Rejected. The usual reason for a removal is that the machine is dead |
| Encrypt the CA key with a secret of the block servers | Rejected. A retired machine often has both files |
| Rotate the CA after each removal | Rejected as the default: it rewrites every workstation's file |
| Accept only certificates that the catalog has recorded | Rejected. A new user fails until every node has the list, and a replica with an empty disk knows no administrator |
| An intermediate CA for each replica, whose removal leaves only its recorded certificates valid | Chosen. Until a replica is removed, no node needs a list |

**Where the removal is stored.** In the membership, so that it is atomic with the removal and the witnesses give it to a restore. It goes by name,
as for block servers, so `catalog add` readmits a replica with its old files. A restore refuses a removed name instead, because `authority.toml` still lists it,
and the running block servers would refuse the restored replica. It also retires the names that it omits.

**Existing clusters.** Their CA's certificate has a path length of 0. Changing it would touch every file. A root's constraints are the verifier's choice,
so this release raises that one when it builds its pool, and level 3 admits no earlier program. `renew-certificate` then replaces `ca_key`. A copy of the old
file, or a replica that was removed earlier, still has the CA key: only a new CA would end that.

**Two hazards of liveness, found by reasoning.**

- A replica that was down between a removal and the readmission would refuse a readmitted leader, and so never catch up. It now also believes the memberships in poll
  replies (`TestReplicaThatIsBehindLearnsOfAReadmissionWithoutALeader`). If that leader is the only other replica that runs, it still waits for a third.
- A recovering replica learns the membership before the state. If it took the removals from there, it would refuse peers whose renewed certificates the removed
  replica had signed. So it takes them only from the applied membership.

**Cost.** A forwarded request's origin has 16 more bytes, because a proxy forwards before it has the list. A handshake with a user from `user add` verifies one more signature,
and carries one more certificate. Issuing a certificate takes one log entry. Without a removed replica, the check of a request is one comparison.

**What a removed replica's file can still do.** A node that has restarted and not yet fetched the identities, or a replica with an empty disk, accepts its replication calls.
Clients accept its certificate as a server's at an address that they already use, as they do a removed block server's. It has `token_key`, like that server, and `backup_key`.
A certificate that was renewed after a backup is unrecorded once that is restored, so it ends with its issuer.
