# proxies-1: at the peak rate, the latency limits return 22 to 54 s after a change of leader or an overload

Status: open

[The catalog's third run on many machines](../catalog-alone.md) showed it, and that entry lists what stands in the way. No operation failed after a change of leader.
It has no script, because it needs hosts of unequal speed at the full rate.
