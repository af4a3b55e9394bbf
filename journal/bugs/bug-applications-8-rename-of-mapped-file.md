# applications-8: A save by rename through a mapping publishes a version of zeros

Status: fixed

The applications tester, a model, filled a mapping and renamed its file before the close. The rename committed the draft
without the dirty pages. It calls `writeBackMappings` first, which invalidates the pages: FUSE has no other way to
request a writeback.

`testRenameOfMappedFile` failed on the code without the fix, and passes with it. Its script passes. Cost: the rename
waits for that writeback.
