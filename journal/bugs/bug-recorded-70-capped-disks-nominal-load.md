# recorded-70: Capped disks had a p99 of 26 s at nominal load

Status: open

Collected from the journal by a model: Capped disks had a p99 of 26 s at nominal load; a modelled-disk run collapsed, its client apparently out of memory. O11; capped-disks.md:3, disk-scheduler.md:62.

No fix was attempted: time ran out.

**No script.** Each disk needs its own cap and page cache, which takes a machine for each. On modelled disks the bug does not show: `TestStudioStaysWithinLimits` passes.
