# clients-9: One symlink with a non-UTF-8 target stops `put -r`

Status: fixed

The tester of the command line and Python, a model, found it. Only names were validated, so the batch's commit could not
be encoded.

The listing validates the target, and records the entry as a failure.

`TestPutTreeContinuesPastAnInvalidSymlinkTarget` failed without the fix. The script passes. There is no cost.
