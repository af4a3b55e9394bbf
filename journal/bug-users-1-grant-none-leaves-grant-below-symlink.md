# users-1: `grant none` succeeds and leaves a grant whose parent has become a symlink

Status: open

Found by a tester, a model, on d2eca42. It is a regression from the fix of access-6, which resolves the path first. Proposal:
refuse a path that resolves differently, except to lower a grant at the literal path.
`test/bugs/testdata/users/grant_none_leaves_grant_below_symlink.sh` shows it. No fix was attempted, because time ran out.
