package mount_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWritesToAFileThatReplacedAnotherAreCommitted(t *testing.T) {
	m := startMount(t, startCluster(t))
	m.putContent("file", "first")
	require.Equal(t, "1", m.runScript("echo second > next; mv next file; echo third >> file; stat -c %h file"))
	require.Equal(t, "second\nthird\n", m.getContent("file"))
}
