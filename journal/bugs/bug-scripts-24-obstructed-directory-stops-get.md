# scripts-24: A local file in the place of a directory stops `get -r`

Status: not a bug

The tester of scripts, a model, saw it. By `GetTree`, the command fails before it downloads any file, and its message names the local path to move away. It loses nothing.
CL19 promises to continue only past files that are unreadable, changing or invalidly named.
