# The mount's inodes, caching and saves by rename

## One inode for each version

The kernel has one page cache for each inode, so a reader keeps its version only if a newer version is another inode. At
LOOKUP the mount does not know whether a writer will follow. It decides at OPEN, and answers ESTALE if the open belongs
on another inode. The kernel then repeats the lookup and the open, but only once, so under frequent commits a second
ESTALE would reach the application. The mount opens the handle during the first attempt and reserves it for that thread.

A wrong guess: we kept state on a node that a revalidating LOOKUP had just created, and lost it. When the kernel gets
a different node ID there, it forgets that node at once and looks the name up again.

## Page cache or direct I/O

Measured with a 512 MiB file on an 8-core VM that ran the cluster and other work, at load averages of 8 to 34, so the
ranges are wide. Three alternating runs each, in MB/s, with 4 MiB blocks.

| transfer | page cache | direct I/O |
| --- | --- | --- |
| reads of 1 MiB | 255 to 723 | 696 to 773 |
| reads of 8 KiB | 269 to 539 | 64 to 87 |
| writes of 1 MiB, all blocks unchanged (no uploads) | 545 to 903 | 788 to 1,927 |

Readers keep the page cache: direct I/O is about five times slower for small reads, and loses the sharing between
processes. Raising the kernel's read-ahead from 128 KiB to 4 MiB, which requires root, gave 253 to 681, no gain that
this noise could show. Write-only descriptors use direct I/O. The kernel's `fuse_direct_io` drops cached pages before
the write, and in some versions writes back mapped pages only if `DIRECT_IO_ALLOW_MMAP` was negotiated, so the mount
negotiates that and invalidates the range again afterwards. The writeback cache was not tried: its writes name no process.

The last row comes from a faulty benchmark. It wrote the same bytes through the library and then through the mount, which
found the first file as a base and reported 250% of the library's rate.

## Read-ahead without root

Only root can raise the kernel's 128 KiB. After 16 MiB of sequential reads, the mount now stores up to 8 MiB ahead in the page cache
itself, in parallel (44e9525). A reader that hits only cached pages sends no request, so each MiB lacks its last page, which the mount keeps
in memory. Three alternating runs on a 32-core VM, in MB/s:

| blocks | before | after | library |
| --- | --- | --- | --- |
| 4 MiB | 303 (the VM's first run), 1,138, 1,167 | 1,481, 1,776, 1,811 | 2,757 to 3,385 |
| 64 KiB | 751, 848, 828 | 1,502, 1,664, 1,529 | 1,557 to 1,715 |

At 4 MiB that misses 70% of the library, but exceeds a 10 Gbit/s link. The target allows 0.5 ms for each MiB, and the reader takes 0.6:
one copy out of the page cache and one synchronous request. We did not profile the split. Longer segments would save requests.

## Conflicts of a save by rename

A rename says nothing about which version of the target the application meant to replace.

| precondition | problem |
| --- | --- |
| the version at the rename | never conflicts |
| the version that this mount last opened | a `mv` fails days after a `cat`; a save without a read is not covered |
| the directory's listing when the temporary file is created | creating n files costs n squared |
| the cluster's latest version when the temporary file is created | one more lookup for each new file; chosen |

Blender renames `scene.blend` to `scene.blend1` before it renames `scene.blend@` into place. Taken literally, the history
follows the backup and no save ever conflicts. The mount checks for the conflict at the first rename, and performs it as
a copy and a removal, which leaves the history at the path.

The first test of that failed for a reason that we had not foreseen: both machines use the name `scene.blend@`, so the
winner overwrote the loser's closed temporary file and renamed it away. The mount now copies such an overwritten version
to a conflict name. That needs a nonzero `retention`.

## What the exerciser found

With its third seed: a new, still open file that was renamed onto a symbolic link was listed
as a link until it was closed. Such a rename now commits first.
