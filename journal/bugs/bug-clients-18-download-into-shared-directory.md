# clients-18: `get -r` into another user's directory always exits 1

Status: fixed

The tester of the command line and Python, a model, found it. Setting the attributes of the existing destination failed,
and ended the command.

Attributes that already match are not set, a refusal for the existing destination is ignored, and one for another
directory is listed like that of a file.

`TestGetTreeAcceptsADirectoryOfAnotherUser` failed without the fix. The script passes. There is no cost.
