# calls-12: A failed fsspec `get` removes a local symlink

Status: fixed

A tester, a model, suspected it from reading. A recursive `get` removed a symlink that was in a file's way before it opened the source.

Such a file is now downloaded into a temporary directory beside the link, and replaces it after the last write. Both cases of
`test_failed_get_keeps_a_local_symlink` were seen to fail before the fix. Cost: a killed process can leave that directory.

A new tester, a model, interrupted a download, which kept the link and left no directory, and then completed it, which
left the link's target intact.
