# core-10: Past 32,768 open versions, `KeepOpen` returns a reader whose version is freed

Status: fixed

The tester of the core, a model, found it. The pin was taken after the commit, and was silently lost at the limit.

Each attempt reserves its pins first, and fails with `ErrLimitExceeded` if there is no room.

`TestKeepOpenReportsTheLimitOnOpenVersions` failed without the fix. The script passes. There is no cost.
