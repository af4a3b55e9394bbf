# backups-7: `ls --deleted` omits the files of a directory whose name a file had later

Status: fixed

Found by a tester, a model, with random commands. It shows on fd9302c too. It breaks CL15: `ls --deleted` lists what can be restored.

After `rm -r /show/cache`, a file of that name was written and removed. `ls -r --deleted /show` listed only that file, although
`restore /show/cache/scene` succeeded. `history` of the exact path works too, so only the name is hidden.

**Cause**, from reading. A listing has the newest entry of each name, and the command descends only if that is a directory.

**Test.** `test/bugs/testdata/backups/deleted_listing_omits_restorable_file.sh`.

**Fix.** The command also lists the path of each deleted file or symlink as a directory. Cost: with `-r`, one more request for each such entry, 32 at once.
A flag in the catalog's listing would avoid them, but would make each listing scan every retained entry of each name.

`TestDeletedListingIncludesADirectoryWhoseNameAFileHadLater` was seen to fail with the fix reverted. The script passes.

A new tester, a model, hid directories behind two nested deleted files and a deleted symlink: the listing had each
entry, and both hidden files were restored.
