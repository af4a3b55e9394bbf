# writes-8: `xargs -P2 job > file` publishes the output of a killed job

Status: open

The tester of the fixes, a model, found this effect of [the rule for kills](bug-mount-2-killed-script.md); the earlier
code diverted it. `xargs` closes its output after a later child has succeeded, and only then exits with 125. Up to that
close it is indistinguishable from the shell of `{ monitor & work; kill $!; } > log`, whose output must be published.
Waiting for the exit status would make such a `close` return before its commit, so we made no change. The previous
version stays in the history, and `xargs` reports the failure.

We tried ignoring a sibling that had ended before the kill. The script passed, but `{ monitor & sleep 0.5; kill $!; wait; } > log`,
which exits with 0, then had its output only under a recovery name, in bash and in dash. We removed it.
