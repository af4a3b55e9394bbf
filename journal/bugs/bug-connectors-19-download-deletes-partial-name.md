# connectors-19: `get -r` deletes a downloaded file that has the name of a partial one

Status: fixed

The tester of the connectors, a model, found it. Abandoned partial files were removed after the downloads.

They are removed before the downloads.

`TestGetTreeKeepsAStoredFileWithTheNameOfAPartialOne` failed without the fix. The script passes. Cost: `get -r` does not
resume a partial file that is under 16 MiB or a day old.
