package provision

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/atomicfile/synctrace"
)

func TestCreateClusterSyncsTheParentsOfNewDirectories(t *testing.T) {
	parent := t.TempDir()
	trace := synctrace.RecordTrace(t, func() error {
		_, err := createTestCluster(t, filepath.Join(parent, "clusters", "studio"), "127.0.0.1:7400")
		return err
	})
	// The traced process has its own temporary directory, with the same base name.
	for _, name := range []string{filepath.Base(parent), "clusters", "studio"} {
		require.Regexp(t, `fsync\(\d+<[^>]*/`+name+`>`, trace)
	}
}
