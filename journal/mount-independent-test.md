# An independent test of the restructured mount

A tester who had written none of it ran the state machine, the paged listing, the disk cache and `--read-only` on real processes: three catalog replicas, four
block servers with blocks of 256 KiB and two proxies, on a shared 32-core VM at a load of 40 to 100. It gave three wrong results, which are fixed.

## A survivor's truncation

The opener writes and is killed. Its child calls `ftruncate`, before or after the kill, then locks, writes `new` and closes. Every call succeeded, and the file was
`new content that is long`: the new bytes over the old version. v0.3.0 does the same. The lock reverts an interrupted draft, and let a handle continue unless a
survivor had *written* through it.

| option | judgement |
| --- | --- |
| a truncation to 0 ends the interruption | not built: it misses a truncation before the kill, and one to another size |
| repeat the truncation after the reversion | not built: after `killed > file` the shell survives, and its `O_TRUNC` would empty the file |
| count a truncation as a write | not built: that also changes who is a producer or a wrapper |
| record the process of each truncation and `fallocate`, which the request names | chosen: the lock fails with `EIO`, as for a surviving writer |

The property test has lost its exception for truncations, and passes 60,000 schedules of 60 events. A shell that has opened with `O_TRUNC` is such a survivor too.

## `seekdir`

In a directory of 21,000 files, after the removal of the first, `seekdir` from the end to entry 100 skipped a file. v0.3.0, which kept the whole listing, did not.
An evicted page now keeps a 64-bit hash of each name, and a second fetch gives each entry its former offset. That is 2.4 MB for a stream that has read 300,000
entries, against 130 MiB in v0.3.0 and about 15 MB for packed names. An offset that encodes the name's hash would need no memory, but the catalog lists in the order of names.

## `warm`

With 121 MiB of files, of which a part was cached, and `--disk-cache-size 100MiB`, `warm` reported `cached 212 files of 121 MiB` three times in a row, and downloaded
61, 47 and 43 MiB. It compared only its downloads with the size, and evicted its own blocks. A sum of the files' sizes would refuse clones that fit, and a second pass would read
everything twice. It now evicts no block that it has read, and fails when no other remains. Another process can still evict them.

## What held

| case | result |
| --- | --- |
| `warm`, then two mounts on its cache | 0 bytes downloaded |
| two mounts read 121 MiB through one cache of 64 MiB | `du` peaked at 65.4 MiB, with the directories |
| 21,410 random reads, beside 9,177 attempts to overwrite, truncate, swap or delete a cache file, and 4 deletions of the directory | all correct |
| SIGKILL of `warm` during a fill, twice | the next mount read correctly, and downloaded the rest |
| a cache on a full file system | reads are correct, with one warning; `warm` exits with 1 |
| a second Unix user | cannot list the first one's cache. Needs a parent with mode 1777, which the guide now says |
| a user without a grant, or after its removal, on a cache that has the file | `EACCES`. Forged capabilities were left to the unit tests |
| 300 remote patches, clones and truncations, each read through one of two mounts with one cache | none stale |
| `--read-only` | changes give `EROFS`; locks, history and SQLite queries work |
| 84 listings of 21,000 files, while two mounts create and delete 480 | no duplicate, and no unchanged file missing |
| saves, saves by rename, appends and a locked counter on two mounts with the race detector, while their ancestors are renamed, for 35 s | no race, no failed save, no lost increment or append |
| the same for 85 s, while each proxy, both, the leader, and the leader with a proxy are paused for 6 s and killed | the same, in 9,341 operations; the slowest took 3.9 s |

Three processes that rename the same directories from two mounts wait for up to 2.7 s and sometimes get `ESTALE`. v0.3.0 does too, with 2.3 s.

## A failure that was the tester's

`TestAppendsOutliveTheirFreedBase` once got `ENOTCONN` from a mount that had logged nothing. The shell that had started the tests in the background had exited
while the test held the mount stopped, and the kernel sends SIGHUP to an orphaned process group with a stopped member. Repeating that gave the same
failure; 30 ordinary runs passed. The mount now logs the signal for which it unmounts.
