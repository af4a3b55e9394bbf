# store-4: An offline store's reports disable the same store on another server

Status: fixed

The block layer tester, a model, started an old image of another server's store, and changed the leader. The original never became
current.

**Cause.** The leader recorded a report under the store's ID, whichever server sent it.

**Fix.** It ignores the reports and usage of a store that belongs to another server. Filtering in the sender would have missed
earlier releases.

**Test.** `TestReportOnAnotherServersStoreIsIgnored` failed without the fix. Both scripts pass.

**Cost.** None.
