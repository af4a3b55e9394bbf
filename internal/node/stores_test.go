package node

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/blockserver/storeset"
	"github.com/timbrel-animation/cowstore/internal/network/config"
)

// bootStores opens and closes the stores in directories. It returns the directories that were opened, and the errors.
func bootStores(directories ...string) (opened []string, err error) {
	var node config.BlockServer
	for _, directory := range directories {
		node.Stores = append(node.Stores, config.Store{Directory: directory, Capacity: 16 << 20})
	}
	var stores storeset.Set
	defer closeStores(&stores)
	for _, claim := range claimStores(node, &stores) {
		_ = claim.finishOpening(context.Background(), &stores) // Its entry has the error.
	}
	for _, entry := range stores.ListEntries() {
		err = errors.Join(err, entry.Err)
	}
	return listDirectories(&stores), err
}

func createStores(t *testing.T) (first, second string) {
	first, second = t.TempDir(), t.TempDir()
	_, err := bootStores(first, second)
	require.NoError(t, err)
	return first, second
}

func TestDamagedIdentityKeepsOnlyItsStoreOffline(t *testing.T) {
	damaged, intact := createStores(t)
	require.NoError(t, os.WriteFile(filepath.Join(damaged, "STORE"), []byte("damaged"), 0o600))
	opened, err := bootStores(damaged, intact)
	require.Equal(t, []string{intact}, opened)
	require.ErrorContains(t, err, damaged)
}

func TestNoStoreIsCreatedInPlaceOfAnUnmountedFileSystem(t *testing.T) {
	intact, mountPoint := createStores(t)
	absent := filepath.Join(mountPoint, "store")
	history, err := json.Marshal(storeHistory{MountPoints: map[string]string{absent: mountPoint}})
	require.NoError(t, errors.Join(err, os.WriteFile(filepath.Join(intact, historyFileName), history, 0o600)))
	for range 2 {
		opened, err := bootStores(absent, intact)
		require.Equal(t, []string{intact}, opened)
		require.ErrorContains(t, err, "is not mounted")
		require.NoDirExists(t, absent)
	}
}

func TestEmptiedDirectoryBecomesANewStore(t *testing.T) {
	emptied, intact := createStores(t)
	require.NoError(t, os.RemoveAll(emptied))
	_, err := bootStores(emptied, intact)
	require.NoError(t, err)
}

func TestOnlyTheOriginalOfDuplicateStoresIsOpened(t *testing.T) {
	original, other := createStores(t)
	image, alias := t.TempDir(), filepath.Join(t.TempDir(), "alias")
	require.NoError(t, errors.Join(os.CopyFS(image, os.DirFS(original)), os.Symlink(original, alias)))
	_, err := bootStores(original)
	require.NoError(t, err)

	opened, err := bootStores(image, original, alias, other)
	require.Equal(t, []string{original, other}, opened)
	require.ErrorContains(t, err, image)
	require.ErrorContains(t, err, alias)
}
