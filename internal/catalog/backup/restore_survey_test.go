package backup

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
)

func TestSurveyWithoutBlockServersNeedsForce(t *testing.T) {
	machine, err := state.Open(state.Options{FS: vfs.NewMem(), Directory: "state"})
	require.NoError(t, err)
	defer machine.Close()
	cluster := Cluster{Scheduler: sched.System, Machine: machine}
	survey, err := cluster.SurveyServers(t.Context(), false)
	require.NoError(t, err)
	require.ErrorContains(t, survey.CheckRestore(t.Context(), false), "--force")
	require.NoError(t, survey.CheckRestore(t.Context(), true))
}
