// Package save decides when the writes to one kernel inode are committed, under which name, and which error each
// system call reports. It is a state machine without I/O, goroutines or timers.
//
// The inputs are events: the methods of File and Handle that are named after a request or a timer. The output is an
// Action. The caller performs it, and passes its result to Action.Complete, until that returns Reply.
//
//	State      entered by                                      left by
//	Clean      a commit under the file's name; a resumption    any change
//	Appending  an append to a clean file                       an edit; a close, an fsync or the timer, which commit
//	Editing    any other change                                the last close, an fsync, an unlock or a rename
//	Killed     the death of a producer (interruption.go)       a supervisor or a repair; else the last close diverts it
//	Diverted   a conflict, a kill, a timeout or the unmount    a lock or an appender, which resume the current version
//	Failed     a refusal by the cluster                        the resumption of a diverted file
//	Unlinked   the removal of the file                         nothing: its writes are never committed
//
// The package guarantees, and its property test checks (1, 2 and 5 do not apply to a database in WAL mode):
//
//  1. A close commits under the file's name only after every handle that has edited the draft is closed.
//  2. Only an fsync by a writer, or an unlock beside a surviving holder, publishes the draft of a killed producer.
//  3. A close or an fsync that reports success has stored the handle's changes under the file's name, but for those
//     of a killed process.
//  4. A draft that is neither empty nor unlinked is dropped only by a Commit or by a Discard, which keeps a local copy.
//  5. After a failed write or a failed last close, the edits of the draft are never published.
//
// The caller must:
//
//  1. Hold the inode's mutex from an event until its Reply, and at least for reading during a query. Only Abandon,
//     IsAbandoned, UsesWriteAheadLog, RecordLockRequest and IsWriter need none.
//  2. Perform every Action, and perform no other change of the content or the version without reporting it.
//  3. Answer Environment and process.Table without waiting for the cluster.
package save
