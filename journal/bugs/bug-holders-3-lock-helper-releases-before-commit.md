# holders-3: A helper process's unlock does not commit the writes that its lock guarded

Status: fixed

Found by a tester, a model, on bf98fab. It is a regression of [mount-53](bug-mount-53-idle-holder-commits-half.md), and breaks L3 and L4.

A child holds a mutex byte for its parent, which writes, and which also holds an exclusive byte of its own. `isOtherHoldersDraft`
takes the parent for an unrelated holder, so the release commits nothing. The next holder, on another mount, reads the old content.

`lock_helper_releases_before_commit.sh` showed it in 2 of 2 runs. Its control passed, and so did fd9302c.

Every release of an exclusive range commits again, so a part of mount-53 is open. `testUnlockBesideOpenTransaction` failed before, and
passes now, as does the script.

The tester repeated its script on 3673ad7, where it passed.
