package mount_test

import (
	"flag"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/test/clustertest"
)

var (
	seedCount = flag.Uint64("seed-count", 3, "number of consecutive seeds, from -seed on, for TestDifferential")
	stepCount = flag.Int("step-count", 150, "length of each program of TestDifferential")
)

// TestDifferential runs seeded programs of several processes on two mounts and in a local directory. The only
// differences that it allows are in differential/model.py.
func TestDifferential(t *testing.T) {
	clustertest.RequirePrograms(t, "python3")
	sourceDirectory, err := filepath.Abs("differential")
	require.NoError(t, err)
	cluster := startCluster(t, "retention=1h")
	for _, program := range []string{"sequential", "parallel"} {
		for seed := *exerciserSeed; seed < *exerciserSeed+*seedCount; seed++ {
			t.Run(fmt.Sprintf("%s/seed=%d", program, seed), func(t *testing.T) {
				t.Parallel()
				m := startMount(t, cluster)
				m.runScript(fmt.Sprintf(`exec python3 -B %q %s "$MOUNT" %q --seed %d --step-count %d`,
					sourceDirectory, program, m.startPeer().directory, seed, *stepCount))
			})
		}
	}
}
