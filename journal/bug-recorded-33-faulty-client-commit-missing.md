# recorded-33: A faulty client can commit missing blocks, and so stop the reclamation of its own files' family

Status: open

Collected from the journal by a model: A writer of a family's oldest file can stop its reclamation with an unreadable tree; any writer can commit missing data blocks. B5; user-limits.md:36.

No fix was attempted: time ran out.
