# fleet-1: After an isolated block server is replaced, the drains of others stall until it is stopped

Status: open

Found by a tester, a model, on d2eca42. It shows on fd9302c too. From reading: `buildSnapshot` treats the server as down, but
`updateDownServers` does not. `test/bugs/testdata/fleet/isolated_server_stalls_other_drains.sh` shows it. No fix was
attempted, because time ran out.
