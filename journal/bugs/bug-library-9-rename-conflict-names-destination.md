# library-9: A `Rename` whose source has changed matches `fs.ErrExist`

Status: fixed

The library tester, a model, found it. The catalog describes only the destination, and the client took every operation
without a version as requiring absence.

After such a conflict the client looks up the source, and describes it if it has changed.

`TestConflictOfARenameDescribesItsChangedSource` failed without the fix. The script passes. Cost: one lookup after the
conflict.
