# calls-5: `get FILE absent/` creates the file `absent`

Status: fixed

Found by the tester of the clients' fixes, a model. The resolution of local symlinks dropped the trailing slash.

The download of a file, also with `-r`, now refuses a destination whose last component is empty, `.` or `..`.

`TestGetRefusesADirectoryPathForAFile` was seen to fail before the fix. No cost.
