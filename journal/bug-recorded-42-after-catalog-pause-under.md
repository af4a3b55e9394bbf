# recorded-42: After a catalog pause of 12 s under load, a tenth of the calls failed

Status: open

Collected from the journal by a model: After a 12 s catalog pause, the backlog drains slowly and a tenth of calls fail. O11; full-size-run.md:47.

No fix was attempted: time ran out.
