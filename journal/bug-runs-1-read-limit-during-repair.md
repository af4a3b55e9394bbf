# runs-1: The read p99 during a repair sometimes exceeds 500 ms on modelled hard disks

Status: open

The lead, a model, saw `TestStudioStaysWithinLimitsDuringRepair` fail in a full test run, with 513 ms. It then failed in 1 of 94 runs, with 502 ms;
their median was about 290 ms. No request failed. Earlier commits were not compared, and no fix was attempted: time ran out. The test is unchanged.
