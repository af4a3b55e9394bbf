# Baseline

Commit `3165eca8373d99544162a4bd8c12db175feaa353` ("Mark the baseline") is the first tree that ran the main job end to end
through failures. It was the first attempt: no fix was needed between assembling the packages and these runs.

Method: `scripts/soak.sh` on an otherwise idle 8-core AMD EPYC VM with 24 GB of free disk (2.1 GB/s for a 4 GB direct `dd`).
3 catalog replicas, 6 block servers, TLS, a GC cycle every 2 s, `studio` in a closed loop for 300 s. The leader was killed with
SIGKILL at 100 s and a block server at 180 s, and each was restarted 5 s later. One run at each block size.

| | 64 KiB | 4 MiB |
| --- | --- | --- |
| load | 64 workers, 1,000 clones of two 2 GiB files | 8 workers, 1,000 clones of two 512 MiB files, to fit the disk |
| publishes/s | 331 | 19.8 |
| reads/s | 2,207 | 129 |
| publish p50, p99 | 80, 326 ms | 211, 786 ms |
| read p50, p99 | 11, 64 ms | 20, 70 ms |
| longest gap between commits | 493 ms | 888 ms |
| errors, wrong answers | 0, 0 | 0, 0 |
| GC cycles, freed | 160, 99 GiB | 157, 278 GiB |
| allocated by the six stores, after the first minute | 17.6 to 19.7 GiB | 14.4 to 17.7 GiB |
| allocated before the run, and 30 s after deleting everything | 25 MiB, 25 MiB | 25 MiB, 25 MiB |

A wrong guess: with group commit, direct I/O and one request per replica built in from the start, we expected the disk to be the
limit. At 64 KiB it was about a sixth used. Block servers also reached 1.1 GiB each at 4 MiB. Both are where the speed work starts.
