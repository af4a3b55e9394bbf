# recorded-34: Superseded versions, ended leases and entries from before the upgrade escape the metadata limits

Status: open

Collected from the journal by a model.
Recorded in the project's journal and documents. Not attempted. The usage rows are part of the log's format, so a fix needs a new
feature level and a recount of every existing catalog.
