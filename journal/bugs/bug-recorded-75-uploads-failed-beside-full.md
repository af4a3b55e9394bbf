# recorded-75: One of 12 uploads failed beside one full store

Status: not a bug

Collected from the journal by a model: One of 12 uploads failed on one full store; no rerun after the last fix (60d969c) is recorded. P19; partial-failures.md:52.

**Rerun**, by the block store's developer, a model, on aba811d. Six stores of 64 MiB held 96 MiB of files in three racks. One rack stopped, and 8 MiB were uploaded.
Before any repair, 6 of 6 uploads succeeded. After a `repair_delay` of 3 s, 5 of 6 did. In the failure, three of the four running stores were full and the fourth had 5 MiB,
so no three machines had space. Whether second copies, which may use all space, or third copies had filled them was not determined. With two racks and 88 MiB of files, all six uploads
after the repair failed, and 1 of 8 begun before it. In the three that were inspected, all running stores were full.

**Second rerun**, by the block store's developer, a model, with the three racks and the upload after the repair. All 12 uploads succeeded. Before each, every running store had 7.9 to 8.4 MiB
free, of a mean of 11.5 before the outage. That is the share that third copies are documented to leave to uploads. The upload of 8 MiB is at that limit, since a store may get a copy of each block,
and it filled at least one store in 4 of the 12 runs.

In every failure that was inspected after 60d969c, fewer than three machines had space. The upload was refused as P14 says, and nothing was lost.
