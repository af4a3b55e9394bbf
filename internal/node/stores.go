package node

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/diskmodel"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/network/config"
)

// storeSet is the result of opening the stores of a block server. One that fails does not affect the others.
type storeSet struct {
	opened []*store.Store
	errors []error
	// byDirectory has nil for a store that is not open.
	byDirectory   map[string]*store.Store
	bootHistories map[block.StoreID][]uint64
}

func openStores(node config.BlockServer) *storeSet {
	set := &storeSet{byDirectory: map[string]*store.Store{}, bootHistories: map[block.StoreID][]uint64{}}
	mountPoints := loadMountPoints(node.Stores)
	for index, configured := range node.Stores {
		opened, err := set.openStore(node, index, mountPoints[configured.Directory])
		set.byDirectory[configured.Directory] = cmp.Or(set.byDirectory[configured.Directory], opened)
		if err != nil {
			slog.Error("store stays offline", "directory", configured.Directory, "error", err)
			set.errors = append(set.errors, err)
			continue
		}
		set.opened, mountPoints[configured.Directory] = append(set.opened, opened), findMountPoint(configured.Directory)
	}
	for _, opened := range set.opened {
		set.bootHistories[opened.ID()] = recordBoot(opened, mountPoints)
	}
	return set
}

func (s *storeSet) closeAll() {
	for _, opened := range s.opened {
		opened.Close()
	}
}

// openStore opens node.Stores[index], which was last seen on the file system at mountPoint. It writes nothing to a
// duplicate, or in place of a file system that is not mounted.
func (s *storeSet) openStore(node config.BlockServer, index int, mountPoint string) (*store.Store, error) {
	options := buildStoreOptions(node, node.Stores[index])
	switch id, err := store.ReadID(options); {
	case err == nil:
		if original := s.findOriginal(node, index, id); original != "" {
			return nil, fmt.Errorf("%s is a second path to, or an image of, the store in %s", options.Directory, original)
		}
	case errors.Is(err, fs.ErrNotExist) && mountPoint != "" && findMountPoint(mountPoint) != mountPoint:
		return nil, fmt.Errorf("store %s is absent because %s is not mounted", options.Directory, mountPoint)
	}
	return store.Open(options)
}

// findOriginal returns another directory that has the store with id and is open or newer, or "".
func (s *storeSet) findOriginal(node config.BlockServer, index int, id block.StoreID) string {
	for _, opened := range s.opened {
		if _, directory := opened.GetDirectory(); opened.ID() == id {
			return directory
		}
	}
	for _, later := range node.Stores[index+1:] {
		laterID, err := store.ReadID(buildStoreOptions(node, later))
		if err == nil && laterID == id &&
			loadHistory(later.Directory).isNewerThan(loadHistory(node.Stores[index].Directory)) {
			return later.Directory
		}
	}
	return ""
}

func buildStoreOptions(node config.BlockServer, configured config.Store) store.Options {
	fileSystem := vfs.Default
	if configured.SimulateHardDisk {
		fileSystem = diskmodel.New(fileSystem)
	}
	return store.Options{
		FS:        fileSystem,
		Directory: configured.Directory,
		ClusterID: node.ClusterID,
		CacheSize: int64(node.CacheSize) / int64(len(node.Stores)),
		Capacity:  int64(configured.Capacity),
		Random:    sched.System,
		Logger:    slog.Default().With("store_directory", configured.Directory),
	}
}
