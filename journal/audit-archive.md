# The audit log, outside the replicated state

**Problem.** The log kept 2^25 rows in the state. At 6,000 commits a second that is 1.6 of the 6 hours of retention, so it forgot a delete that could still be undone. The target of 30 days at 300 a second
is 778 million records: at about 100 bytes each, several times the rest of the state, in every snapshot, backup and state check. Its row also repeated most of the commit's change record.

The log must stay complete through any fault, because the history checkers take their order of commits from it.

| option | verdict |
| --- | --- |
| Keep the change records for 30 days | Simplest, but the state grows by even more |
| Apply appends to a local file, and writes no row | The file would have to be synced before each flush of the state, rolled back with a refused commit, and copied with a snapshot. Backups would have no record at all |
| Files in the cluster's own block store | Replicated and repaired for free. But a full cluster could then not archive, and the files would appear in the namespace |
| Rows as before, archived and then deleted | Complete, but a put and a delete for each operation, and a backup has only seconds of them |
| **A note in the change record, and an archive on each replica** | Kept. The state has the retention period by construction, without a row of its own |

## How it stays complete

A counter says below which sequence a majority has archived the records. The purge of a change record never waits for it, because then a failing archive would stop the reclamation of space. It turns the notes that
are not archived yet into rows, and those are deleted as the counter passes them. So a quiet cluster, which takes longer than its retention to fill a file, runs that path all the time, and a busy one hardly ever.

Files have fixed ranges of sequences and are written once. A replica copies what the state has dropped from a peer, record by record, with the code that reads the state. In a test, its file equaled the peer's byte for byte.

The old trim dropped the busiest users' records first, so that nobody could flush out evidence. Doing that exactly would rewrite each file once for each user. A file's name has the user who wrote most of it, and a user
whose files are over half of the archive loses only their own records.

## Measurements

`bench commit` gave 13.8 bytes a record at gzip's fastest level, which is used, and 12.4 at its default. So 30 days would take 11 GB. Its paths are short and similar; the limit of 32 GiB allows 44 bytes. `audit --json` read 103,255 records in 2.0 s, on a shared 32-core VM.

## Backups and replacements

The first version could lose records in three of an operator's procedures, where v0.3.0 lost none. Only the first loss was observed: a restore kept 15,778 of 196,000 records.
An archive of that size was copied before the next replica was replaced.

| procedure | loss | fix |
| --- | --- | --- |
| a restore | everything that the state had dropped | a backup starts with the archived records |
| empty disks, one after another | `/readyz` passed before the first copy, a second after the start | it waits for the copy, once in each process, so that a running replica's lag does not flap it |
| `catalog add` and `remove` in turn | nothing waited for the copy | `remove` is retried while over half of the remaining voters lack what some voter has. A silent replica stays removable |

Separate files beside a backup were the alternative, and would be written only once. But a download and an encrypted copy are single files. The whole archive in each full backup would be up to 32 GiB an hour,
so a backup has the 2^25 records that v0.3.0's had, and an increment only the new ones. They are counted in files, because sequences jump at a restore.
They are read as records, not copied as files, so a writer whose archive is incomplete or damaged uses its peers'. An unreadable archive does not fail the backup, which would stop garbage collection.

After the fixes, one cluster of real processes went through all of this, and `audit` listed each of its 216,000 operations in order: 40,000 records at v0.3.0, the upgrade, ten kills of replicas while they archived,
three empty disks, a restore, a restore of an unconfirmed backup, and the replacement of each replica by a new one.

`audit --limit` also looked for the end of the era before a restore only in the state. Once that era was archived, a listing that reached into it began too early, and so omitted the newest records.

## Not built

- A restore drops the records before the newest 2^25.
- A backup that lacks records says so only in its writer's log. Neither the export nor the copy of a full archive was timed.
- A damaged file is read from a peer, but not replaced.
