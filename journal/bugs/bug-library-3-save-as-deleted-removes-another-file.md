# library-3: A repeated `SaveAsDeleted` deletes the file that caused a conflict

Status: fixed

The library tester, a model, found it. `SaveAsDeleted` added an unconditional removal of its path, which stayed in the
transaction after the file got another destination.

The removal belongs to its file, and `SaveAs`, `SaveAsDeleted` and `Discard` withdraw it. A `SaveAsDeleted` that exceeds
the limit on operations changes nothing; it used to leave the new path without the removal.
`TestLaterCallsCancelTheRemovalOfSaveAsDeleted` failed without the fix. The script passes. There is no cost.
