# recorded-21: Directory locks exclude no other mount, and a lapsed lock fences only its file

Status: open

Recorded in docs/locks.md by a developer, a model.

Linux sends a FUSE file system no request for a lock on a directory, so no fix in the mount is possible. The mount cannot know which other files a lock guards by convention.
Since [history-7](bug-history-7-exclusive-range-lapses.md), a silent holder loses only the shared ranges that delay a request; a silent mount's name locks lapse as before.
