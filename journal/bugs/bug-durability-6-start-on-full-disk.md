# durability-6: A replica that starts on a full disk is reported as down

Status: fixed

Found by the durability tester, a model. It waited in `pebble.Open`, before it listened. Meanwhile it now answers
`GetReplicaStatus` with the alert, and every other method with "unavailable". The leader asks the replicas that are down.

`TestCatalogReplicaWaitsForSpace` expected the wrong alert. It now expects `catalog_disk_full`; the script passes. Cost: one call
every 3 s to each replica that is down.
