package atomicfile

import (
	"io"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/atomicfile/synctrace"
)

func TestSaveSyncsBeforeAndAfterTheRename(t *testing.T) {
	calls := synctrace.TraceCalls(t, func() error {
		return Save(filepath.Join(t.TempDir(), "file"), func(io.Writer) error { return nil })
	})
	require.Equal(t, []string{"fsync", "rename", "fsync"}, calls)
}
