// Package namespace is the replicated state machine that maps paths to versions, and the RPC service in front of it.
//
// Functions named apply... are commands: they run on every replica, in log order, and are deterministic. Service runs
// on the leader: it validates requests, proposes commands, answers reads from a linearizable snapshot, and drives the
// epoch and the deferred work.
//
// A version moves one way:
//
//	current -> retained -> retired -> purged
//
// A commit that supersedes a version or deletes an entry records the epoch and queues one task. Two counters do the
// rest without touching the version: what was superseded or deleted before epoch retiredBefore is retired, and what was
// superseded or deleted before purgeBefore may be purged unless it is pinned (R4). A directory of any size is therefore
// deleted, restored and retired atomically, and purged in batches.
//
// docs/internals/formats/catalog.md lists the tables and commands.
package namespace
