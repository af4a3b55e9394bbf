# users-2: A user's symlink redirects an administrator's `grant` or `quota set` to its target

Status: fixed

Found by a tester, a model, on d2eca42. It is a regression from the fix of access-6, with the cause and proposal of users-1.
`test/bugs/testdata/users/user_symlink_redirects_grant_and_quota.sh` shows it.

The fix of [users-1](bug-users-1-grant-none-leaves-grant-below-symlink.md) refuses such a path, and its test covers this bug. The script passes.

A new tester, a model, reran the script, and named absolute, relative, dangling and looping symlinks: no grant or quota
reached a target, and `grant` on a symlink itself succeeds without a warning.
