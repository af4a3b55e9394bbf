# connectors-18: `put --force - PATH` with a closed stdin empties the file

Status: fixed

The tester of the connectors, a model, found it. The Go runtime opens `/dev/null` for reading and writing in place of a
closed descriptor.

With `--force` or `--if-version`, `put` refuses such a stdin. The shell's `< /dev/null` is read-only, and still works.

`TestClosedStdinReplacesNoFile` failed without the fix. The script passes. Cost: Python's `subprocess.DEVNULL` is
refused too; the message says to give `/dev/null` as the local file.
