# fleet-3: With one voter, a learner that never starts stops GC, and `gc status` names no cause

Status: open

Found by a tester, a model, on d2eca42. It shows on fd9302c too. From reading: `ConfirmGCInput` counts learners.
`test/bugs/testdata/fleet/absent_learner_stops_gc.sh` shows it. No fix was attempted, because time ran out.
