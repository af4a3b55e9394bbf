# Capped disks

**Question.** The disk model has no kernel, no file system and no network. Do 9 publishes/s, the behaviour at 2 and 10 times that, and 100
simultaneous `put` commands hold on real file systems whose devices are slow? One VM cannot tell, because each disk needs a cap and a page cache of its own.
