# recorded-18: Without inodes or disk quota, uploads fail under a healthy status

Status: fixed

Collected from the journal by a model.
Found by the simulation. A store's free space ignored refused writes, so the catalog kept its partitions writable.

After such a write, a store now reports no free space until a probe can create and write a file, at most once a second. The
catalog then treats it as any full store. A timer alone would make the status flap.

`TestStoreWithoutQuotaReportsNoFreeSpace` fails without the fix. The recorded seeds have other schedules now. No cost.

What remains: seed 700304 on f321e47 is still healthy while a store cannot create a segment and uploads fail. Time ran out.

A replay of that seed failed again. The probable cause, from reading: `isRefusingWrites` probes the store's root directory, but the
simulated fault refuses writes only in `segments/` and the spool, as a quota on that directory would. Probing `segments/` was not tried.

On d2eca42, seed 801132 stays healthy while a new client cannot publish.

**Second fix.** The probe now writes in `segments/`. With it, seed 801132 passes on d2eca42. `TestStoreWithoutQuotaReportsNoFreeSpace`
now refuses writes only in that directory, and failed without the fix. No cost.
