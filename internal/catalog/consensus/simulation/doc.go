// Package simulation tests the production consensus core and Raft log in one thread, on a virtual clock, network and
// disk. A seed determines a run completely.
//
//	go test ./internal/catalog/consensus/simulation -run RandomFaults -timeout 1h -seeds 10000
//	go test ./internal/catalog/consensus/simulation -run RandomFaults -v -first-seed 42 -seeds 1 -trace-events
package simulation
