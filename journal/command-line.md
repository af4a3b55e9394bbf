# Tree transfers and development clusters

## What a rerun of `put -r` skips

A rerun must skip identical files and report differing ones as a conflict.

| option | outcome |
| --- | --- |
| compare size and modification time | not built: a tool that preserves times would get a changed file skipped, silently and by default |
| start a replacement and see whether it changed anything | not built: it uploads the differing blocks before the conflict is known |
| hash local blocks and compare them with the digests in the tree | chosen: it reads the local file, and downloads only tree nodes |

Exit code 4 promises that nothing changed, so the whole tree is listed and compared before the first commit. The cost was
one entry in memory for each file, until [the plan moved to a file](large-inputs.md). Commits hold up to 256 files or 64 MiB.

Single runs on an 8-core VM shared with other work (load average 48), with 3 catalog replicas, 6 block servers, TLS and
4 MiB blocks. The local files were in the page cache.

| tree | `put -r` | rerun | `get -r` | rerun | highest resident memory |
| --- | --- | --- | --- | --- | --- |
| 5,000 files of 4 KiB | 2.45 s | 1.20 s | 5.77 s | 0.68 s | 38 MiB |
| 4 files of 100 MiB | 1.66 s | 0.31 s | 1.81 s | not measured | 136 MiB |

`get` syncs each file before renaming it, because a power loss could otherwise leave a partial file under the final name.

A wrong guess: the first version set directory times in a last pass, as a local file system needs. The catalog does not
change a directory's time when an entry is added, so the pass was removed, and a rerun now makes no commit at all.

## Whether a development node is running

`kill(pid, 0)` succeeds for a zombie and for an unrelated process that reuses the PID. `/proc/PID/cmdline` is empty once
the main thread has exited, while other threads may still hold the port and the data directory. Instead, a node inherits
a lock on its PID file, which the kernel releases when it closes the process's other descriptors.

That leaves a process that has received SIGKILL and has not exited yet: `dev start` directly after `kill -9` would do
nothing. It therefore checks the pending signals in `/proc`, and waits for the lock.

Ports come from 10000 to 32767. Binding port 0 would give an ephemeral port, which any outgoing connection may take
while its node is stopped.

## Where a catalog replica is bootstrapped

A bootstrap command that runs on each catalog machine could be run again after a disk replacement, where it would write
a restart marker that vouches for an empty log. So `init` bootstraps all data directories once, removes their markers,
and the operator moves them. A second copy of such a directory is only an old disk, which R14 handles.

## Large inputs

[Timing each command](measurements/command-timings.md) showed that `ls --json` used the most memory: 183 MiB for 100,000
entries, because it held the entries and several copies of their text. It now prints 10,000 entries at a time, and gives
the same bytes with 50 MiB. The table went from 95 to 44 MiB, and its columns are aligned within each page only.

The slowest command was `get -r` of 100,000 files into one directory: 93 and 133 s on an overloaded 8-core VM. With 10,000
files, 70% of its CPU time is in the kernel. The guess was that removing each temporary name after its rename contends
for the directory's lock. Without that call it took 7.3 and 10.4 s, against 8.9 and 9.0 s, so the change was dropped.
[Later measurements](large-inputs.md) used an idle machine.
