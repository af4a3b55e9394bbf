// Package cowstore is the client library of cowstore, a distributed store for large files with copy-on-write versions.
//
// [Dial] returns a [Client]. [Client.Open] returns a [Reader], which sees one whole version until it is closed,
// whatever happens to the path. [Client.Begin] returns a [Transaction], which publishes changes to any number of paths
// at once, or not at all. A clone costs the same at any file size, and a write uploads only the blocks that it changes.
//
// # Paths
//
// Paths are absolute, slash-separated and UTF-8, and are compared exactly. Missing parent directories are created. Only
// the file system of [Client.FS] follows symbolic links.
//
// # Commit outcomes
//
// A commit that returns nil is durable, and every later read sees it or a newer version. After [ErrOutcomeUnknown] it
// may or may not have taken effect, and [Client.Resolve] tells which. After any other error it has not taken effect and
// never will, unless Commit is called again.
//
// # Leases
//
// A Client holds a lease that protects its open versions and uncommitted blocks from garbage collection, and renews it
// in the background. Close every Reader, finish every Transaction and close the Client, so that the space can return.
package cowstore
