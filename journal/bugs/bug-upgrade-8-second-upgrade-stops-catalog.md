# upgrade-8: After going back and two disk replacements, the second upgrade stops the catalog

Status: fixed

Found by the upgrade tester, a model. v0.1.0 recovers a disk without a generation, so the third replica's memory made both new
disks look old.

Before finalizing, a disk that matches its marker and has no generation now recovers as an unverified one, not as a stale one. It
still needs every member's answer and the highest log, so a replaced machine stays fenced.

`TestDisksWithoutGenerationsRecoverBeforeFinalizing` fails without the fix, and the tester's script passes. Cost: requests wait
about a second for that recovery, and such a replaced machine counts as an intact disk in it.
