# recorded-75: One of 12 uploads failed beside one full store

Status: open

Collected from the journal by a model: One of 12 uploads failed on one full store; no rerun after the last fix (60d969c) is recorded. P19; partial-failures.md:52.

**Rerun**, by the block store's developer, a model, on aba811d. Six stores of 64 MiB held 96 MiB of files in three racks. One rack stopped, and 8 MiB were uploaded.
Before any repair, 6 of 6 uploads succeeded. After a `repair_delay` of 3 s, 5 of 6 did. In the failure, three of the four running stores were full and the fourth had 5 MiB,
so no three machines had space. Whether second copies, which may use all space, or third copies had filled them was not determined. With two racks and 88 MiB of files, all six uploads
after the repair failed, and 1 of 8 begun before it. In the three that were inspected, all running stores were full.
