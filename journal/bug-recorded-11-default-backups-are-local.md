# recorded-11: Default backups vanish with the catalog disks, and GC does not wait for them

Status: open

Collected from the journal by a model.
Recorded in the project's journal and documents. Not attempted. Until an operator names a directory, the only other disks are the
block servers', and storing backups there is a new feature and format. Making GC wait for a local backup would stop reclamation
whenever a catalog disk lacks room for one. `status` warns with `backups_local`.

A copy on the block servers was designed and not built. A backup has every path and grant, which a block server must not learn (A11), and
it has the token key, so the copy needs encryption under the authority's key. It also needs space accounting in the stores, and a restore
that finds the servers without a catalog. Moving the default beside the data directory would pass the script, and be lost with the same disk.
