# recorded-57: One failed disk keeps the cluster unhealthy after its blocks are repaired

Status: not a bug

Recorded by the developers, which are models, and listed by a model that read the journal. By reading: D2 lets `healthy` be true only if every node is current, and a server with an offline store
is not. `store_failed` names the store and the remedy (D4), and reads, uploads and GC continue. Nothing is lost, the answer is true, and nothing was changed.
