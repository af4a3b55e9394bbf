# fleet-1: After an isolated block server is replaced, the drains of others stall until it is stopped

Status: fixed

Found by a tester, a model, on d2eca42. It shows on fd9302c too. From reading: `buildSnapshot` treats the server as down, but
`updateDownServers` does not. `test/bugs/testdata/fleet/isolated_server_stalls_other_drains.sh` shows it.

**Fix**, by the block store's developer, a model. Heartbeat responses now name the servers that have failed their checks for `repair_delay`, and a sync skips them. Adding them to
the servers that are down would have been simpler, but a faulty server may still supply a last copy. So a member that lacks a source lists them too, and ignores a failure.

**Test.** `TestSyncSkipsAFaultyPeer` and `TestHeartbeatNamesServersThatFailedTheirChecksForRepairDelay` failed without the fix, and the script passes.
`TestLastCopyIsFetchedFromAFaultyPeer` covers the exception. No cost.
