# mirror-6: a mirror never removes a snapshot that was taken at its destination

Status: open

A snapshot that is taken at the second site after a failover is copied back to the first. Once the mirror runs forward again, removing it at the first site leaves it at the second.
A new snapshot of that name stops the mirror with exit code 4, also with `--overwrite`. An older snapshot that was removed at the second site returns with the failback.
Copies also have no expiry, so after a failover a snapshot with `--expires` stays.

**Cause.** A mirror may remove only snapshots that a mirror has created. Adopting others would let any writer remove another user's snapshot.

**Workaround.** `cowstore snapshot rm` at the destination, which the error now names.
