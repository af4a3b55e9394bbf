# history-8 (= library-14): `History` ends early, without an error, after a rename

Status: fixed

The tester of histories, a model, found it, as did others. A page token that was not found at the path counted as a
retired version.

If that version is still retained, the page fails with `fs.ErrNotExist`.

`TestHistoryPageFailsAfterARenameAndIsEmptyAfterTheRetention` failed without the fix. The script passes. There is no
cost.
