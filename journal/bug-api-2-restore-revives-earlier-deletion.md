# api-2: A restore can revive an entry that was deleted earlier

Status: open

Found by a tester, a model, on d2eca42. Trigger: a client removes a file, and its directory 25 s later; the catalog is
restarted in between. Expected: a recursive Restore omits the file, as without the restart (control).
`test/bugs/testdata/api/restore_revives_earlier_deletion.sh` shows it. No fix was attempted, because time ran out.
