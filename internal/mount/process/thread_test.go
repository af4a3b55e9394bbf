package process

import (
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlockedSignalDoesNotTerminate(t *testing.T) {
	child := exec.CommandContext(t.Context(), "env", "--block-signal=TERM", "cat")
	input, err := child.StdinPipe()
	require.NoError(t, err)
	output, err := child.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, child.Start())
	t.Cleanup(func() { _ = child.Wait() })
	_, err = input.Write([]byte{0})
	require.NoError(t, err)
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)

	require.NoError(t, child.Process.Signal(syscall.SIGTERM))
	state, err := new(Proc).InspectThread(child.Process.Pid)
	require.NoError(t, err)
	require.False(t, state.HasTerminatingSignal)
}
