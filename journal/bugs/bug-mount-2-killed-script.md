# mount-2: A script that is killed between two steps publishes half a file

Status: fixed

The mount tester, a model, killed all processes of `sh -c 'cat part; sleep 600; cat part' > file`. The first part became
the current version, because only the death of a process that had itself written counted. The three levels of
interruption had grown case by case, and also diverted the output of jobs that had succeeded (applications-3, -4, -5).

One rule replaces them: a killed producer interrupts the save, unless a supervisor that is no wrapper later closes the
handle normally. docs/mount.md defines the terms. A kill stays on its handle until the last close, so it no longer fails
the calls of a job that goes on.

| definition of a wrapper | result, by reasoning |
| --- | --- |
| it passed the handle to only one child | publishes `{ cat header; killed; } > file`, also under `set -e` |
| no other child was alive at the same time | publishes `{ cat input \| killed; } > file`, and needs a list of processes at each close |
| **the killed process was its last command** | chosen: that command gives the redirection its exit status |

A sibling counts as a later command if it started later, closed after the kill, or wrote and closed after the killed one
had begun to write. `kill $monitor` without `wait` lets the supervisor close first, so its close also looks for pending
signals. What no rule can tell apart is in [recorded-15](bug-recorded-15-ambiguous-ends.md).

`testKilledJobs` failed on the code without the fix, and passes with it. Its script passes. Cost: a read of `/proc` for
each ancestor of a new writer, and for each live child at a supervisor's close.
