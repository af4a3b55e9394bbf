# holders-4: An appender that is terminated during an outage replaces its log with zeros

Status: fixed

Found by a tester, a model, on bf98fab, in a run of `test/mounthistory` that lost 359 acknowledged appends. It is a regression since
fd9302c, needs no option, and breaks B2 and M17.

By reading: an append waits for the inode's mutex behind a commit, and the watchdog answers it after a signal or a timeout. The process
closes the file, and RELEASE drops the inode's reader. The append's handler then runs. `newDraft` starts from an empty file for lack of a
reader, the append goes to the previous end, and the commit's precondition holds. All earlier bytes become a hole.

`killed_appender_zeroes_log.sh` showed it in 12 of 12 logs of two runs. Its control passed, and so did fd9302c and v0.1.0.

An append or a `copy_file_range` is now dropped if its request was answered before it has the mutex, as other edits are since
[mount-52](bug-mount-52-late-truncation.md). `newDraft` also refuses an inode with content and no reader, which covers a late
writeback. `TestWriteAfterReleaseChangesNothing` failed without the fix, and passes with it, as does the script. Cost: none.

The tester killed programs in 19 kinds of call during outages, which damaged 7 of 92 files before the fix, and 0 of 115 on
3673ad7.
