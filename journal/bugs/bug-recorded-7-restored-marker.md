# recorded-7: A restored `marker_directory` or memory image hides a rollback

Status: open

Collected from the journal by a model. Four checks now narrow it.

- A file beside the marker holds the kernel's boot ID, so a marker that outlasts a reboot counts as absent. Refusing other file systems
  than tmpfs would have broken existing configurations. `TestMarkerOfAnotherBootVerifiesNoDisk` fails without it.
- A marker whose modification time differs from its change time verifies no disk. `cp -a`, `tar` and `rsync -a` leave it so, and a write
  does not. `TestRestoredMarkerVerifiesNoDisk` was seen to fail without it, and the bug's first script passes. Cost: `chown` or `chmod`
  of the marker makes the next start a recovery.
- A process that starts asks the witnesses anyway. It now neither campaigns with, nor votes for, a log that ends below what they have
  stored. `TestRollbackWithItsMarkerElectsNoLogBelowTheWitnesses` was seen to fail without either rule.
- A replica that resumes from a memory image starts no process, and so asked nobody. Now every replica asks the witnesses whenever it has no leader, so the
  one that is behind refuses such an election too. It waits for no answer, so a failover is no slower. The same test was seen to fail without that.

What remains: a memory image, or a marker that is copied with new times, loses commits that no witness has reported by the election, or that an
image of the leader overwrites within its term. For the first no fix is possible. Let A and B acknowledge a commit, B stop, and A return to its
image. A, C and the witnesses are then byte for byte as in a run without that commit, in which B's failure must not stop the catalog (O1).
Only the clients know better, and a catalog that stops on a client's word can be stopped by any user.
