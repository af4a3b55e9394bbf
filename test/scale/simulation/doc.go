// Package simulation runs a cluster of full size in virtual time, on hosts of limited packet rate.
// docs/internals/testing.md says what it models.
package simulation
