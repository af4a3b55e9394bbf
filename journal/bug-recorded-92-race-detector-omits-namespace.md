# recorded-92: The race detector omits the namespace and most of GC and repair

Status: open

Collected from the journal by a model: The race detector omits namespace, policy, most GC and repair, model, crash and random-fault tests; four `measurements` files escape `--forbid-skips`; without root, `make test` passes with skips. scripts/test.sh:49, c231267.

No fix was attempted: time ran out.
