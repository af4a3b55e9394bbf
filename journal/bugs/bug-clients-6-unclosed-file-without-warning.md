# clients-6: A file that is open at exit is dropped without a warning

Status: fixed

The tester of the command line and Python, a model, found it. The warning needed a running bridge, which stops before
the files are collected.

The warning depends on the process that opened the file, which still excludes forked children.

`test_file_that_outlives_its_client_gives_a_warning` failed without the fix. The script passes. There is no cost.
