// Package simulation tests the production catalog services, block servers and clients together, under seeded faults
// and at the default timer settings. docs/internals/testing.md describes the faults, the oracle and the flags.
package simulation
