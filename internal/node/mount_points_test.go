package node

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/blockserver/storeset"
	"github.com/timbrel-animation/cowstore/internal/network/config"
)

func TestServerWithoutAnyStoreRecognizesAMissingMount(t *testing.T) {
	mountPoint := t.TempDir()
	absent := filepath.Join(mountPoint, "store")
	node := config.BlockServer{ConfigDirectory: t.TempDir(), Stores: []config.Store{{Directory: absent}}}
	saveServerMountPoints(node, map[string]string{absent: mountPoint})
	for range 2 {
		require.ErrorContains(t, openStores(t.Context(), node, &storeset.Set{}), "is not mounted")
		require.NoDirExists(t, absent)
	}
}
