# clients-21: `put -r` stores new content with an old mode and time

Status: fixed

The tester of the command line and Python, a model, found it. The attributes came from the listing, which may be hours
old.

They come from the same `fstat` that detects changes during the upload, also for a single file. A symlink or a FIFO that
has replaced the file is listed as a failure.

`TestPutTreeExaminesEachFileAgainAtItsUpload` failed without the fix. The script passes. There is no cost.
