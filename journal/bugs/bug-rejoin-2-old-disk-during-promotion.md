# rejoin-2: An old disk just after the promotion of a third voter leaves the catalog without a leader

Status: fixed

A model ran the simulation's seeds 20001 to 20240 on d7120666. One failed, for liveness. The oracle reported no loss before that.

```
go test ./test/simulation -run TestCampaign -first-seed 20142 -seed-count 1 -print-log
```

**What the log shows.** A catalog grows from one replica, at feature level 2. At 11h51m30s its leader applies the promotion of a third voter, and loses contact with the others in the same second.
They log no such change. Two minutes later the former leader starts on an old disk. It never finishes its recovery, and no replica leads in the remaining six hours.

**Cause.** The other two have the promotion only as an uncommitted entry, so for them the former leader is still one of two voters, and one intact disk of two is no majority.

**Fix.** [Half of the voters suffice](../intact-half.md) if they also do after the pending change. The seed passes with the fix on the code that showed it.

Test: `TestLeaderLosesItsDiskJustAfterAPromotion`, which fails without the fix.
