# durability-9: A missing empty file makes a single replica delete its state

Status: fixed

Found by the durability tester, a model. Without its marker, Pebble created a database and deleted the tables as obsolete. A
directory with tables is now opened with `ErrorIfNotExists`.

`TestTablesOutlastAMissingManifestMarker` fails without the fix, and the tester's script passes. No cost.
