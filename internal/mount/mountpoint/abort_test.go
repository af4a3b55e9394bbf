package mountpoint

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAbortScriptSucceedsAtUnmount(t *testing.T) {
	output, err := exec.Command("/bin/sh", "-c", abortScript).Output()
	require.NoError(t, err)
	require.Empty(t, output)
}
