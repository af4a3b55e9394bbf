# access-10: Listings describe an unreadable file or symlink that is above a grant

Status: fixed

The access tester, a model, saw such a file's size and a symlink's target.

**Cause.** Listings showed any ancestor of a grant, whatever its type.

**Fix.** Both kinds of listing show only directories for that reason.

**Test.** `TestListingOmitsAnUnreadableFileAboveAGrant` failed without the fix. The script passes.

**Cost.** None.
