# operations-14: A backup with a damaged header is restored, with a wrong time

Status: open

Found by the operations tester, a model. No checksum covers the header, whose time is only displayed.

A checksum field passed the script, and was undone, because a change of a stored format needs a new feature level. A second file
would not travel with the backup.

The restore now reports the revision that it has loaded, not the header's, and the cluster ID was compared before. So only the time is
unchecked. `TestRestoreOmitsCommandsThatAWitnessContradicts` covers the revision.
