package process

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProcessListIncludesEachNewChild(t *testing.T) {
	p := &Proc{}
	for range 20 {
		_, err := p.listProcesses()
		require.NoError(t, err)
		child := exec.CommandContext(t.Context(), "true")
		require.NoError(t, child.Start())
		processes, err := p.listProcesses()
		require.NoError(t, err)
		require.Contains(t, processes, child.Process.Pid)
		require.NoError(t, child.Wait())
	}
}
