package operations_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func TestVerificationInTheBackgroundPermitsGarbageCollectionAfterARestore(t *testing.T) {
	f := startFixture(t, 3)
	var status struct {
		State           string
		DamagedVersions int `json:"damaged_versions"`
	}
	runVerification := func() {
		f.MustRun(t, "verify", "--start")
		waitUntil(t, "the verification ends", func() bool {
			f.RunJSON(t, &status, "verify", "--status")
			return status.State == "finished"
		})
	}
	f.putFile("/kept", 2)
	f.putFile("/freed", 4)
	runVerification()
	require.Zero(t, status.DamagedVersions)
	backupPath := f.downloadBackup()
	f.MustRun(t, "rm", "/freed")
	f.waitUntilFreed(3 * 4 * clustertest.BlockSize)
	f.destroyCatalog()
	f.restoreCatalog(backupPath)

	f.RunJSON(t, &status, "verify", "--status")
	require.Equal(t, "none", status.State)
	f.MustFail(t, exitConflict, "gc", "resume")
	runVerification()
	require.Equal(t, 1, status.DamagedVersions)
	f.MustRun(t, "gc", "resume")
	lost := f.Run(t, "verify", "--lost").Stdout
	require.Contains(t, lost, "/freed")
	require.NotContains(t, lost, "/kept")
}
