# durability-4: A replica whose disk fails during a snapshot installation never exits

Status: fixed

Found by the durability tester, a model. `Ingest` waits for a flush that Pebble repeats without end. The installation now watches
the flush errors, and ends the process at the tenth, unless the disk is only full. Returning the error instead would leave the
ingestion running.

`TestInstallationOnAFailedDiskStopsTheReplica` fails without the fix, and the tester's script passes. No cost.
