# recorded-84: The studio benchmark uses MergeAppends instead of Merge

Status: not a bug

A model that did not write db81ed7 read it. No check became weaker.

- Before, the workload retried each conflict without limit and counted no error, so no assertion depended on those conflicts.
- go-library.md says that `Merge` refuses an edit after a concurrent change of size. The refusals were correct answers, and no stall.
- The expected content includes `AppendShift`, so a moved append is compared byte by byte.
- Plain `Merge` still runs in the hot-file benchmark, the simulation and the fault runs.

Rates of `studio` from before and after that commit are of different workloads.
