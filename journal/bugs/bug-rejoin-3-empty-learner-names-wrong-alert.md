# rejoin-3: An empty learner names the wrong cause when the only voter has lost its disk

Status: open

Seed 1877 of `TestRandomDisasters`: the learner reports `catalog_not_member` where the test expects `catalog_disk_unverified` ([found here](../intact-half.md)). No fix was attempted.
