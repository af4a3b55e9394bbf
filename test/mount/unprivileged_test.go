package mount_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

// testUnprivilegedUser covers what root cannot show: mounting through fusermount3, and the permission checks of /proc.
func testUnprivilegedUser(t *testing.T, m *mount) {
	if os.Geteuid() != 0 {
		t.Skip("every other test already runs as an unprivileged user")
	}
	clustertest.RequirePrograms(t, "unshare", "setpriv", "python3")
	if output, err := exec.Command("unshare", "--mount", "true").CombinedOutput(); err != nil {
		t.Skipf("the test requires a mount namespace: %s", output)
	}
	m.putContent("a", "old")
	script := exec.CommandContext(t.Context(), "unshare", "--mount", "bash", "-eux", "testdata/unprivileged.sh",
		clustertest.Executable, m.cluster.AdminConfigPath(), m.root)
	output, err := script.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, "partial", m.getSingleMatch("a.recovered-*"))
	require.Equal(t, 2, m.countVersions("a"))
}
