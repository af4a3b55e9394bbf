# calls-8: `Adopt` after `SaveAsDeleted` publishes the file

Status: fixed

A tester, a model, suspected it from reading. `Adopt` copied the path, but not the removal, so the file appeared at its recovery path.

It now copies the removal too. `TestAdoptedFileKeepsTheRemovalOfSaveAsDeleted` was seen to fail before the fix. No cost.

A new tester, a model, let a lease expire and adopted the file three times: it stayed deleted, and was in the history.
