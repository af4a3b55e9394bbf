# Tree nodes and the stored form of a data block

Figures are from an 8-core VM (AMD EPYC with AVX-512) shared with other work. Times moved by about 20% between runs;
byte counts did not.

## Trailing zeros

The last block of a file is short. If its stored length followed the file size, extending a file would have to read and
rewrite that block, and the same bytes would have two digests. Storing every block without its trailing zeros removes
both cases, and makes "all zeros is a hole" the limit of the same rule. The cost is that a pointer's length says nothing
about the file size, and that a comparison with a local file must use `content.ComputeDigest`.

Nodes drop trailing holes in the same way, and the decoder accepts only that encoding. An edit can then compare a
rebuilt node with the old one byte for byte. Truncating a file to 0 and writing the same content uploads nothing and
returns the base's root pointer.

A bitmap of occupied slots would shrink the nodes of very sparse files. It was not built: the studio's files are dense,
and a fixed slot offset lets a mark read IDs straight from the downloaded bytes. Validating a full node and reading its
IDs runs at 42 million references a second (`BenchmarkDecodeNode`), against a target of 2 million for the whole mark.

## Fanout

`BenchmarkPublish` overwrites 4 random blocks (262,144 bytes) of a 2 GiB file of 64 KiB blocks. The servers discard the
data, so this is the client alone, on one core, before the change of hash library below.

| fanout | height | node bytes per publish | share of the data | client time |
| --- | --- | --- | --- | --- |
| 16 | 4 | 7,567 | 2.9% | 301 µs |
| 32 | 3 | 11,299 | 4.3% | 271 µs |
| 64 | 3 | 19,023 | 7.3% | 256 µs |
| 256 | 2 | 45,574 | 17.4% | 264 µs |

The client does not care. A lower fanout saves 9% to 12% of the disk and network bytes of a publish, and costs more
index rows and one or two more round trips on a cold read; only a run on a cluster can weigh those. The fanout is
stored in each root so that the default, 256 when this was measured, can change without a migration.

On a cluster (`studio` with TLS, 8 cores of a 32-core VM, alternating 12 s runs), fanout 256 gave 371, 570 and 354
publishes/s, and 32 gave 487, 372 and 367: no difference beyond the noise. At 32 the 16 clients needed 271 to 341 MiB
instead of 416 to 548, and a block server about 20 MiB more. `publish` is limited by the disk's bytes, so 64 KiB blocks
got 32. Large blocks keep 256, where nodes are negligible and a mark reads an eighth as many.

We tried 256 again (ace6ae4), because node gets were half of `studio`'s gets. At fanout 32 a 2 GiB file exactly fills three
levels, and its first append adds a fourth. Default files, runs of 7 to 9 s from cold node caches:

| fanout | height | gets per publish, of which about 10.5 are data | KB written per publish | publishes/s, 8 cores of a quiet 32-core VM |
| --- | --- | --- | --- | --- |
| 32 | 3 or 4 | 24.0 † | 854 † | 523, 722, 724 |
| 64 | 3 | 20.2 | 828 | not measured |
| 256 | 2 | 16.6 †, 15.1 | 942 †, 899 | 403, 480, 458 |

† Before `MergeAppends`.

We expected 256 to win, and it lost all three alternating rounds. The gap overstates its cost: those runs left 2 to 4 cores
idle, apparently behind a throttled disk, while the last two at 32 saturated the CPU. But the CPU time per publish, 9 to
10 ms in the last two rounds, hardly differed. 64 KiB blocks now get 64, which avoids the fourth level for 3% more bytes. Many
quiet clients, for which each level can mean a new connection, may still do better with 256. That was not measured.

## Hash library

A profile of that benchmark had 40% of the client's time in BLAKE3. One core, same digests:

| input | zeebo/blake3 (AVX2) | lukechampine.com/blake3 |
| --- | --- | --- |
| 10 KB node | 1.2 GB/s | 2.8 GB/s |
| 64 KiB | 1.9 GB/s | 4.2 GB/s |
| 4 MiB | 2.0 GB/s | 4.2 GB/s |

In three alternating runs a publish went from 320, 319 and 330 µs to 217, 229 and 204 µs.

A wrong guess: that one goroutine per block costs more than it gains for four 64 KiB blocks. Hashing them serially took
270, 339 and 293 µs against 259, 288 and 258 µs, even on one core, so there is no special case for small blocks.
