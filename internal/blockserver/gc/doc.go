// Package gc groups the garbage collector, and holds the tests that run all of its parts together.
//
// A cycle passes through the subpackages in this order:
//
//	catalog/gc   begins the cycle in the catalog, and splits its roots into shards
//	worker       runs on each block server, and does all I/O for the next three
//	mark         walks one shard's trees
//	shardresult  encodes the live keys for one server
//	spool        keeps them on that server until the coordinator releases the cycle
//
// The worker then passes the live keys to store.Sweep. docs/internals/garbage-collection.md describes the whole.
package gc
