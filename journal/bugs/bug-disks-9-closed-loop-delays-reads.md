# disks-9: A closed loop that saturates hard disks delays some reads for seconds

Status: open

`studio --aged` with 24 workers on `dev up --hard-disks` has a read p99 of 3 to 7 s, where v0.3.0 has 0.4 s. [The journal](../block-path-overload.md#open-a-closed-loop-on-saturated-hard-disks) has the cause, and a setting that gave
0.6 s. It was not adopted, because its cost under an open loop is not yet measured with enough precision.
