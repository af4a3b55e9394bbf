# recorded-94: TestRecordedLogs misses a changed limit above its workload's size

Status: fixed

Collected from the journal by a model.
The journal recorded the gap: replicas of two releases diverge if a constant that bounds a log entry's work differs, and the recorded logs are too small to reach most.

`TestLimitsOfLogEntriesHaveTheirReleasedValues`, in the packages `namespace` and `gc`, fixes the released values of 18 such constants. It failed with
`batchRowCount` doubled. Recording logs that reach each limit was rejected, because some need 500,000 steps or 64 GiB of metadata.

The list comes from a search of the catalog's constants. It does not notice a new limit, or a change in how work is counted against one.
