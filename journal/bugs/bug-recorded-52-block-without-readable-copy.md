# recorded-52: A block without a readable copy stalls the drain of its server

Status: fixed

Collected from the journal by a model: A former member's unreadable, needed block stalls its drain. P15; suspect-records.md:16.

**Fix**, by the block store's developer, a model. The former member must keep the record, which may become readable (R13). The fault was that the command waited for ever and named no
cause. The leader now counts such partitions. Once they are all that remains, `server drain` and `server remove` fail with the cause and the remedies, and the drain stays in effect.

That first attempt left the script failing, with 31 of 32 partitions unmoved. A store sends four partitions at a time, and four stalled moves kept all others from
beginning, the intact ones too. A stalled move no longer counts against that limit.

**Test.** `TestUnreadableLastCopyIsKeptAndRetried` failed without the count, and `TestUnreadableBlocksDoNotStopTheDrainOfOtherPartitions` without the change to the limit. `TestDrainFailsOnceOnlyUnreadableBlocksRemain` covers the command, and the script passes. No cost.

A new tester, a model, reran the script: the drain failed with the cause and the remedies.
