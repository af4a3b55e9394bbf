# holders-5: Before `upgrade finalize`, a timeout turns appends into a conflict

Status: open

Found by a tester, a model, in a run of `test/mounthistory` at level 1, whose logs lacked 56 written appends. It breaks M17.

By reading: `wasReplacedAtLevel1`, which the fix of upgrade-5 added, is true after a timeout. An append that is moving behind another
machine's when an outage outlasts `--timeout` therefore goes to a conflict name. In that run, later appends followed it for 10 s.
`mayBeReplacedBy` treats a failure of `isPrefixOf` or `History` in the same way.

`outage_diverts_appends_before_finalize.sh` showed it in 2 of 5 runs on 3673ad7. It passed twice each on bf98fab and fd9302c, and its
control passed once.
