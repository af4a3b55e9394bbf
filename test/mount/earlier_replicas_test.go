package mount_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func TestSaveByRenameBesideEarlierReplicas(t *testing.T) {
	requireFUSE(t)
	executable, err := clustertest.BuildRelease(min(getFeatureLevel(), feature.Level2))
	require.NoError(t, err)
	directory, options := t.TempDir(), clustertest.NewOptions("retention=1h", "lease_ttl=5m")
	options.CatalogCount = 1
	clustertest.CreateWithRelease(t, executable, directory, options)
	output, err := exec.Command(executable, "dev", "up", "--dir", directory).CombinedOutput()
	cluster := clustertest.Open(t, directory)
	require.NoError(t, err, "%s", output)

	m := startMount(t, cluster)
	testConflictAcrossDirectories(t, m)
	m.writeFile("work/next", "repeated")
	require.NoError(t, os.Rename(m.getPath("work/next"), m.getPath("scene")))
	m.putContent("sibling", "old")
	m.writeFile("next", "new")
	require.NoError(t, os.Rename(m.getPath("next"), m.getPath("sibling")))
}
