# recorded-14: `get`, `get -r` and `catalog backup` replace local files without asking

Status: not a bug

Recorded by the developers, which are models, and listed by a model that read the journal. The user names the destination, `cp` and `rsync` do the same, and cli.md says so. The replacement is atomic (CL10),
and an unconfirmed backup replaces nothing (BR4). No promise is broken, and nothing was changed.
