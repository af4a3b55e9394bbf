# users-1: `grant none` succeeds and leaves a grant whose parent has become a symlink

Status: fixed

Found by a tester, a model, on d2eca42. It is a regression from the fix of access-6, which resolves the path first. Proposal:
refuse a path that resolves differently, except to lower a grant at the literal path.
`test/bugs/testdata/users/grant_none_leaves_grant_below_symlink.sh` shows it.

**Fix.** `grant` and `quota set` follow no symlink. They exit 2 for a path that resolves differently, and name the resolved path. The
exceptions act on the literal path: lowering a grant that is stored at or below it, with a warning, and removing a quota that is stored at it.

**Cost.** An administrator must type the resolved path.

**Test.** Both subtests on symlinks of `TestCommandsOfSeveralUsers` were seen to fail before the fix. The first replaces the one that
required resolution, and keeps its checks for the resolved path. The scripts of users-1, users-2 and access-6 pass.

A second reader, the lead, a model, compared the replaced subtest with the new one: it keeps each check of access and of the quota, on the
resolved path, and adds the refusals.

A new tester, a model, reran the script, and named absolute, relative, dangling and looping symlinks: no grant or quota
reached a target, and `grant` on a symlink itself succeeds without a warning.
