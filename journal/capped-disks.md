# Capped disks

**Question.** The disk model has no kernel, no file system and no network. Do 9 publishes/s, the behaviour at 2 and 10 times that, and 100
simultaneous `put` commands hold on real file systems whose devices are slow? One VM cannot tell, because each disk needs a cap and a page cache of its own.

Six 2-core VMs each have one block server, without relays, on a disk capped at 150 MiB/s and 200 operations a second. Their caches are dropped every 2 s.
Three more have the catalog, and one of 8 cores runs `studio --file-size 1GiB --clients 32`. `scripts/fleet.sh` starts the nodes.

## First run: missed, with a faulty monitor

At 7b3798d, `--rate 10` for 60 s offered 9.45 publishes/s. The cluster served **8.7/s, far outside the limits**: the p99 was 26 s for publishes and 22 s for
reads. No request failed, and no answer was wrong.

Two of the disks were examined. They did 160 to 180 operations a second, flushes included. The store caused 52 reads, six for each block. About 41 reads a second
continued after the load had ended. They were probably the monitor's: it started `curl` after each drop of the caches, which loaded it and its libraries from the capped disk again.
So up to a fifth of the cap was lost, and the run neither confirms nor refutes the target. A read of 4 MiB took 80 ms, against the model's 52.
