# access-6: `grant none` and `quota set` below a symlink have no effect

Status: fixed

The tester of access control, a model, found it. Both stored a path that no entry can have.

They resolve symlinks first, and print the resolved path. `quota set PATH none` still removes a quota that was stored
under the literal path. Grants and quotas that were set through a symlink must be set again.

`TestCommandsOfSeveralUsers` failed without the fix. The script passes. Cost: a few lookups.

That fix caused users-1 and users-2. The commands now refuse such a path instead of resolving it.
