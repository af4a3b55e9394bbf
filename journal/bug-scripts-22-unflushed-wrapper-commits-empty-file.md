# scripts-22: A transaction commits a file without the text that an unclosed wrapper has buffered

Status: open

The tester of scripts, a model, found it. An `io.TextIOWrapper` around a transaction's binary file was not flushed, and no call raised (PY5).

**Cause.** A commit publishes the files that are still open, as documented, and a file cannot see its wrapper's buffer.

**Fix.** None. Refusing a commit with open files would break documented programs.

**Test.** `test/bugs/testdata/scripts/unflushed_wrapper_commits_empty_file.sh`
