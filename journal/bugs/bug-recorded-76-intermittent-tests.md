# recorded-76: Five tests that failed intermittently

Status: open

A model that read the journal listed them. They were repeated on a 32-core VM at load averages of about 30 to 180.

| test | cause | runs that passed |
| --- | --- | --- |
| `chmod ..` in `TestChangeNeverAppliesToFormerParent` | The race that [recorded-3](bug-recorded-3-change-through-outdated-parent.md) fixed | 30 of 30. An earlier batch of 60, at twice the load, exceeded the 150 s that it was given |
| `TestGoingBackUnderLoad` | Fixed by b6ff5d5, which has a unit test | 2 of 2 |
| `TestSlowLinkCausesNoDuplicateDownload` | Unknown: the journal has no record of its failure | 40 of 40 |
| `TestDeploymentGuide` | Probably CPU starvation, which is unproven | 1 of 1 |
| The two-mount exerciser | Its seed fixes the operations, not the timing of real processes | not run |

**What remains.** The causes of the third and fourth are not established. Neither was reproduced, so no test shows them.
