# recorded-11: Default backups vanish with the catalog disks, and GC does not wait for them

Status: open

Collected from the journal by a model.
Recorded in the project's journal and documents. Not attempted. Until an operator names a directory, the only other disks are the
block servers', and storing backups there is a new feature and format. Making GC wait for a local backup would stop reclamation
whenever a catalog disk lacks room for one. `status` warns with `backups_local`.
