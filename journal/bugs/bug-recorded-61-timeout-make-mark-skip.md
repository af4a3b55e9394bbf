# recorded-61: One timeout can make a mark skip families until the next cycle

Status: fixed

Collected from the journal by a model: One timeout fails a marker's fetches for 144 s, skipping families; three skips remain undiagnosed. G9; independent-check.md:189, many-clients.md:132.

**Cause.** After a timeout, the worker probes all servers. If its own network was down for that long, its breaker avoided all of them for ten times as long, and every
later node of the shard failed at once.

**Fix**, by the block store's developer, a model. Before it gives up on a node, the worker tries the avoided servers again, once for each server until that has answered.
`TestShortOutageOfEachWorkerSkipsNoFamily` failed without the fix. The three skips among 1,200 servers cannot be replayed.

**Cost.** A shard with an unreadable node waits for one more timeout of each silent server.
