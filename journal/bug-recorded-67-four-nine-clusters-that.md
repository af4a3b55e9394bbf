# recorded-67: Four of nine clusters that shared a full file system stayed unhealthy

Status: open

Collected from the journal by a model: Four of nine clusters sharing a full file system stayed unhealthy, with stalled sweeps. P14; independent-check.md:70. Probably = store-5

No fix was attempted: time ran out.
