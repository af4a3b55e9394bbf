# recorded-61: One timeout can make a mark skip families until the next cycle

Status: open

Collected from the journal by a model: One timeout fails a marker's fetches for 144 s, skipping families; three skips remain undiagnosed. G9; independent-check.md:189, many-clients.md:132.

No fix was attempted: time ran out.
