# holders-5: Before `upgrade finalize`, a timeout turns appends into a conflict

Status: fixed

Found by a tester, a model, in a run of `test/mounthistory` at level 1, whose logs lacked 56 written appends. It breaks M17.

By reading: `wasReplacedAtLevel1`, which the fix of upgrade-5 added, is true after a timeout. An append that is moving behind another
machine's when an outage outlasts `--timeout` therefore goes to a conflict name. In that run, later appends followed it for 10 s.
`mayBeReplacedBy` treats a failure of `isPrefixOf` or `History` in the same way.

`outage_diverts_appends_before_finalize.sh` showed it in 2 of 5 runs on 3673ad7. It passed twice each on bf98fab and fd9302c, and its
control passed once.

Fix: the check, now `checkNotReplaced`, returns the transient errors of all three calls, so the draft stays for the next commit.
`TestOutageIsNoReplacementAtLevel1` failed with the timeout counted as a replacement, and passes now, as does the script. It has no cost.

The tester also saw `EBUSY` for an appender after another mount had appended, and renamed the log away and back. A rename that keeps the version which
it names, as a mount's does, no longer counts as a replacement. `TestRemoteRenamesAreFollowedAtEachLevel` failed without that, and passes with it.
A rename without a source version counts as one only if its commit has added the file's version. The same test's case "without a source version" failed without that, and passes with it.

A new tester, a model, tried the fix. At level 1, three appenders on two mounts had 500 acknowledged appends across two catalog pauses beyond `--timeout`, with no loss, duplicate or conflict name.

Another tester, a model, renamed a log away and back at level 1 by a mount, the CLI and Python, and each append arrived; after a replacement by a mount it went to a conflict name.
