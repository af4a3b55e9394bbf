# recorded-15: Partial saves are published by writers whose end looks normal

Status: open

Collected from the journal by a model.
The documentation recorded this. Under [the rule for kills](bug-mount-2-killed-script.md), the death of a script counts
although only its children wrote. These cases remain, and no fix is possible from what the mount can observe:

- A writer that handles a signal and closes its file, or exits with an ordinary status, makes the calls of one that has finished.
- In `killed | cat > file`, the killed process never had the descriptor.
- Under `2>&1`, dash writes "Killed" to the file, as a job does that goes on.

Diverting these would silently withhold the output of jobs that have succeeded. The previous version stays in the
history.

For the third case, we tried counting a shell as a wrapper although it has written. The script passed, but
`{ killed || echo skipped; } > file`, which exits with 0, then had its output only under a recovery name, in bash and in dash. We removed it.
