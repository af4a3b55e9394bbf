# recorded-55: `dev up` waits 15 s after `server remove`

Status: fixed

Recorded by the developers, which are models, and listed by a model that read the journal. `dev up` waited until the status listed every process, and the status omits removed servers.
It now counts those as well.

`TestDevUpDoesNotWaitForARemovedServer` was seen to fail with the fix reverted. No cost.
