# applications-1: After a directory swap, a full path reaches the archived file

Status: fixed

Found by the applications tester, a model.

For 100 ms after another machine had swapped two directories, reads, saves and unlinks went to the old one.

The kernel cached the names of directories and of listed files. The mount tried to notice a move afterwards and answer `ESTALE`. That cannot work: a request does
not show whether a cached name led to it, some calls send no request, and the kernel retries once at most.

Every name, and the attributes of directories, now have a timeout of 0. The batched lookups, `READDIRPLUS` and the detection of moves in lookups are deleted.
`testScanRequests` counted the batches' requests, and is replaced by `testScanResults`, which checks the results of the same scans.

Test: `TestEachCallResolvesCurrentNames`, "a path after a directory swap". It fails on fd9302c's binary and passes with the fix. The bug's script passes.

Cost: one catalog lookup for each component of each path, so `ls -l`, `du` and `find -size` make at least one for each file. In alternating runs on an 8-core VM with a load average of 30, `ls -l` of 10,000 files took 0.22, 0.21 and 0.19 s before, and 8.6, 8.0 and 8.3 s after.
