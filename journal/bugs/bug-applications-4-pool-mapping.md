# applications-4: What a process pool writes into a shared mapping is discarded

Status: fixed

The applications tester, a model, filled a mapping with forked workers, terminated them and closed it. The results had a
recovery name: the opener had written nothing itself and had closed one descriptor before, so it looked like a shell.

Under [the rule for kills](bug-mount-2-killed-script.md), a writeback counts as the supervisor's own write if the killed
process has not called `execve`, and so has the supervisor's mappings. Counting every writeback would publish
`killed_mapper 3<> file` in dash. Looking for the mapping in the supervisor fails if it unmaps before it closes.

`testTerminatedMappers` failed on the code without the fix, and passes with it. Its script passes. Cost: none.
