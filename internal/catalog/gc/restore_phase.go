package gc

import "github.com/timbrel-animation/cowstore/internal/catalog/state"

// IsRestoreUnverified reports whether the catalog began an era in which `cowstore verify` has not yet run.
func IsRestoreUnverified(reader state.Reader) bool {
	return restorePhase.Get(reader) == awaitingVerification
}
