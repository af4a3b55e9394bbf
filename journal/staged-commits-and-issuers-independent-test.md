# An independent test of staged commits, serial patches and issuers

The tester was a model that wrote none of this code, and the labels are model-labelled. Every run used real processes on a shared 32-core VM, at a load average of 60 to 220.
No run lost data or gave a wrong answer.

## What was tried

| load | faults | counts | violations |
| --- | --- | --- | --- |
| `test/history`, on a build that stages two of three commits. One run had no proxies, and one began at v0.3.0's level | its own, including power cuts and one-way cuts | 4 runs of 170 to 200 s, 443,942 events | 0, after the checker's fix below |
| `test/faults run`, seed 901 | 29 kinds | 139,523 events | 0 |
| A program of large commits and strict edits, on 3 or 5 replicas, with and without proxies | 85 kills and pauses, about half of the leader | 4 runs, below | 0 |
| A mount that is read after each staged commit | 7 kills | 37 commits, 902 checks | 0 |
| 1,500 random operations on 700 directories, as one commit and one at a time | none | 6 seeds | 0, see below |

The program had five writers of commits with 1,100 to 9,600 files, beside small commits in the same directories. A fifth of its large commits and edits had a deadline of under 600 ms.

- **906 large commits** were acknowledged, and `Resolve` settled 122 unknown outcomes. Each acknowledged one is in the change log once and whole, and no refused one is. 52 exceeded a quota.
  In the last run, 78 large and 211 small commits incremented one counter, which ended at their sum.
- **129 snapshots** each had one commit's files in each directory. 73,184 lookups, half through a `DirectoryCache`, returned no version older than an acknowledged one.
- **16,344 rebased edits** and 1,463 merges went to one file, in three runs a sparse one with changes of size. Each rebase had its own version, whose content was the previous one's plus that edit. None succeeded over another change of its block.
- Afterwards `verify --data` passed, the audit sequences were consecutive, no replica had diverged, and removing every file left 0 bytes in use.
- Four restores gave the same listings as before, one of them from a chain of incremental backups with staged commits.

The manual's steps were followed for an upgrade from v0.3.0 (node by node, all at once, and back), `renew-certificate`, `user add`, `catalog add`, `remove` and readmission, an empty disk, a restore, and a restart without block servers.

## Finds

| find | outcome |
| --- | --- |
| After a restore, removing a replica ends the certificates that it renewed after the backup. It locked out `admin.toml` | open: issuers-2. The restore's steps now avoid it |
| While replicas waited for witnesses, `status` advised starting replicas that ran, or `trust-disk` | fixed. The client's general `no_leader` alert still comes first |
| A backup's age read `18s323ms737us692ns` | fixed |
| The history checker reported 12 false violations. It matched a clone's files by their last names, so the states before and after a rename of `d1/f1` to `d0/f1` scored alike | fixed. It still finds all 26 planted violations |
| `RESTORE=1` of `test/history` restored a removed replica's name, which is now refused | fixed |

## Wrong guesses, and a weak test

- Three of the six seeds of random operations differed between one commit and many. All three have recursive restores, and the build before staging gives the same differences.
- **The program first missed a mutant** whose links skip their validation. The leader prepares one large commit at a time, and the small commits only added siblings, so no preparation was invalid.
  The counter was added for that. The program then reported 1,082 violations of the mutant, and `test/history` 444.

## Not tested

Staged commits beside a full disk or a mirror, a restore from a block server's encrypted copy, and whether a follower really forwarded: the runs cut links, but did not count forwarded calls. The failover was not timed.
The programs were not kept. To repeat the first row, set `StagingInterval` in a build.
