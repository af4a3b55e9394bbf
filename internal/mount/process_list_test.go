package mount

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcessListIncludesEachNewChild(t *testing.T) {
	for range 20 {
		_, err := listProcesses()
		require.NoError(t, err)
		child := exec.CommandContext(t.Context(), "true")
		require.NoError(t, child.Start())
		processes, err := listProcesses()
		require.NoError(t, err)
		require.Contains(t, processes, child.Process.Pid)
		require.NoError(t, child.Wait())
	}
}
