# scripts-20: fsspec's recursive `copy` into a parent overwrites its own sources

Status: fixed

The tester of scripts, a model, found it. A copy of `/a/a/` to `/a/` replaced `/a/a/f` before it had copied that file.

**Cause.** The files are copied one at a time, in the order of their names.

**Fix.** The copy raises `ValueError` before it would replace a source that it has not copied. Its earlier files stay.

**Test.** `test_recursive_copy_overwrites_no_pending_source` was seen to fail without the fix.

**Cost.** None.

A new tester, a model, saw an overlapping copy into the parent raise `ValueError`, while one without an overlap and a repeated copy into a subdirectory
succeeded.
