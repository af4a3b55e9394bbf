# turns-1: An archive that is written through a chained `zip://` URL is not committed

Status: open

A tester, a model, found it on 59eeede (PY2). `with fsspec.open("zip://notes::cowstore:///shot.zip", "wb", zip={"mode": "w"})` ended normally, and the archive was absent.
Only stderr shows the loss. With `file://`, the archive is stored.

With fsspec 2026.9 it is a regression (U8): fd9302c commits the archive, also in a `transaction`, which now raises `AbortedError`. With 2022.11, fd9302c loses it too.

**Cause.** From reading: only the finalizer of `ZipFileSystem` closes the archive, and a finalizer commits nothing (recorded-16). The fix of scripts-13 needs a call
of the archive's `close()`, which the `with` block does not make.

**Test.** A script showed it with both releases of fsspec, and its control passes.

**Fix.** Closing the last member that `fsspec.open` or `open_files` returned closes and commits the archive. An exception or a finalizer commits nothing.

**Regression test.** `test_chained_zip_url_commits_with_its_last_member` was seen to fail without the fix. The script passes with both releases of fsspec.

**Cost.** No member can be added after that. If a member of `open_files` is never opened, the archive still needs its own `close()`.

A new tester, a model, tried the fix. In 14 cases with both releases of fsspec, text, gzip, pandas, sequential members and transactions committed and exceptions and finalizers did not, but a member that is written in an `except` block entered after `fsspec.open` re-raises that exception and commits nothing, where fd9302c commits with fsspec 2026.9.

**Reopened** for that last case, which v0.2.0 commits with fsspec 2026.9 (U8). After the last member that is written, the package gets no call but the archive's
finalizer. A program that skips a member and one that raises between two members make the same calls, so committing for the first would replace a complete
archive by a partial one for the second. Committing after each member has the same fault. Neither was built. `test/bugs/testdata/scripts/unopened_zip_member_prevents_commit.sh`
shows it; its control and v0.2.0 pass.
