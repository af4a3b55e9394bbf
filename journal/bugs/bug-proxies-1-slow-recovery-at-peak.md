# proxies-1: at the peak rate, the latency limits return 22 to 54 s after a change of leader or an overload

Status: open

[The catalog's third run on many machines](../catalog-alone.md) showed it, and that entry lists what stands in the way. No operation failed after a change of leader.
It has no script, because it needs hosts of unequal speed at the full rate.

**With blocks, in the second full-size run,** the p99 was back at its usual level 3 s after a killed or a paused leader. That level, 70 to 170 ms for reads, is itself around the limit, and a returning replica raised it to 500 ms for 10 s.
After four times the load, reads needed 12 s and publishes 22 s; after a power loss, reads needed 53 s, and publishes had not recovered after 62 s. [Draining a backlog](../draining-a-backlog.md) has the cause.

[At full size](../full-size-with-proxies.md#run-3-on-d9139906) the limits then held 17 s after an overload, and publishes recovered 8 s after the leader's death.

[Most of that was the benchmark's own wait](../recovery-times.md). In the fourth run a paused leader and lost proxies took 4 s, and an overload 11. After the kill, publishes needed 3 s, and one starved load host kept the reads' p99 above its limit.

[The fifth run](../full-size-with-proxies.md#run-5-on-e182e1ac) had slower hosts. The reads' p99 was 150 ms, and 48 proxies could not carry the load, so 1.7% of the operations failed while 16 were down.
