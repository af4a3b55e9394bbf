# fleet-2: The outage of one of two racks raises a false `blocks_unavailable`

Status: open

Found by a tester, a model, on d2eca42. It shows on fd9302c too. From reading: `isUnreadable` counts empty standby
partitions. `test/bugs/testdata/fleet/rack_outage_reports_unavailable_blocks.sh` shows it. No fix was attempted, because time
ran out.
