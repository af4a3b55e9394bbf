# recorded-21: Directory locks exclude no other mount, and a lapsed lock fences only its file

Status: open

Recorded in docs/locks.md by a developer, a model.

Linux sends a FUSE file system no request for a lock on a directory, so no fix in the mount is possible. The mount cannot know which other files a lock guards by convention.
Since [history-7](bug-history-7-exclusive-range-lapses.md), a silent holder loses only the shared ranges that delay a request; a silent mount's name locks lapse as before.

**The catalog needs no change.** A commit's `Attempt.locks` may already name exclusive locks on any files, and fails with `ErrLockLost` unless they are held when it is applied.
The library's `RequireLocks` uses that. What is missing is only the mount's knowledge of which locks guard a write. Requiring all of the writing process's locks would fail saves that
are unrelated to a lapsed one, and miss `flock FILE COMMAND`, whose lock belongs to the parent.
