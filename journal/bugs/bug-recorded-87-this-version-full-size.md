# recorded-87: This version has not run at full size, or on capped disks under overload

Status: open

Collected from the journal by a model: This build at full size (the last `studio` run there failed 24% of calls); reboot recovery at scale; capped disks under overload. C11; full-size-run.md:75, capped-disks.md:3.

No fix was attempted: time ran out.

The build has since [run at full size](../full-size-with-proxies.md), through a power loss too. Capped disks under overload remain.
