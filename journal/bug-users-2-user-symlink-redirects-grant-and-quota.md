# users-2: A user's symlink redirects an administrator's `grant` or `quota set` to its target

Status: open

Found by a tester, a model, on d2eca42. It is a regression from the fix of access-6, with the cause and proposal of users-1.
`test/bugs/testdata/users/user_symlink_redirects_grant_and_quota.sh` shows it. No fix was attempted, because time ran out.
