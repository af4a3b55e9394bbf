package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/diskmodel"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/storeset"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/network/config"
)

// maxStartDelay is how long a server with an open store waits for its other stores before it serves.
const maxStartDelay = time.Second

// claimedStore is a store whose directory is locked, and whose index is being recovered in the background.
type claimedStore struct {
	storeset.Entry
	waitUntilOpen func() (*store.Store, error)
}

// openStores adds the configured stores to set. It returns soon after the first is open, and the others join later.
// One that fails does not affect the others.
func openStores(ctx context.Context, node config.BlockServer, set *storeset.Set) error {
	claims := claimStores(node, set)
	results := make(chan error, len(claims))
	for _, claim := range claims {
		set.Put(claim.Entry)
		go func() { results <- claim.finishOpening(ctx, set) }()
	}
	var deadline <-chan time.Time
	for range claims {
		select {
		case err := <-results:
			if err == nil && deadline == nil {
				deadline = time.After(maxStartDelay)
			}
		case <-deadline:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if deadline != nil {
		return nil
	}
	var errs []error
	for _, entry := range set.ListEntries() {
		errs = append(errs, entry.Err)
	}
	return fmt.Errorf("none of the %d configured stores is usable: %w", len(node.Stores), errors.Join(errs...))
}

func (c claimedStore) finishOpening(ctx context.Context, set *storeset.Set) error {
	c.Store, c.Err = c.waitUntilOpen()
	recordOpenResult(set, c.Entry)
	if c.Err == nil && ctx.Err() != nil {
		c.Store.Close()
	}
	return c.Err
}

func recordOpenResult(set *storeset.Set, entry storeset.Entry) {
	if entry.Err != nil {
		slog.Error("store stays offline", "directory", entry.Directory, "error", entry.Err)
	}
	set.Put(entry)
}

func closeStores(set *storeset.Set) {
	for _, opened := range set.ListOpenStores() {
		opened.Close()
	}
}

// listDirectories returns the directories of the stores that are open or opening.
func listDirectories(set *storeset.Set) (directories []string) {
	for _, entry := range set.ListEntries() {
		if !entry.HasFailed() {
			directories = append(directories, entry.Directory)
		}
	}
	return directories
}

// claimStores records the stores that it cannot claim in set.
func claimStores(node config.BlockServer, set *storeset.Set) (claims []claimedStore) {
	hung := hungStores{}
	surveys := make([]storeSurvey, len(node.Stores))
	for index, configured := range node.Stores {
		surveys[index], _ = accessStore(hung, configured.Directory, func() (storeSurvey, error) {
			id, err := store.ReadID(buildStoreOptions(node, configured))
			return storeSurvey{id: id, idError: err, history: loadHistory(configured.Directory)}, nil
		})
		surveys[index].directory = configured.Directory
	}
	mountPoints := mergeMountPoints(node, surveys)
	for index, configured := range node.Stores {
		directory, claim := configured.Directory, claimedStore{}
		err := cmp.Or(hung[directory], validateStore(surveys[index:], mountPoints[directory], claims))
		if err == nil {
			claim, err = accessStore(hung, directory, func() (claimedStore, error) {
				return claimStore(buildStoreOptions(node, configured))
			})
		}
		if err != nil {
			recordOpenResult(set, storeset.Entry{Directory: directory, Err: err})
			continue
		}
		claims, mountPoints[directory] = append(claims, claim), findMountPoint(directory)
	}
	saveServerMountPoints(node, mountPoints)
	for index, claim := range claims {
		claims[index].BootHistory, claims[index].Err = accessStore(hung, claim.Directory, func() ([]uint64, error) {
			return recordBoot(claim.Directory, claim.BootID, mountPoints), nil
		})
		if claims[index].Err != nil {
			recordOpenResult(set, claims[index].Entry)
		}
	}
	return slices.DeleteFunc(claims, func(claim claimedStore) bool { return claim.Err != nil })
}

// storeSurvey is what a store's directory holds before any store is claimed.
type storeSurvey struct {
	directory string
	id        block.StoreID
	idError   error
	history   storeHistory
}

func claimStore(options store.Options) (claimedStore, error) {
	claim := claimedStore{Entry: storeset.Entry{Directory: options.Directory, StartTime: sched.System.Now()}}
	results := make(chan error, 2)
	options.OnClaim = func(id block.StoreID, bootID uint64) {
		claim.ID, claim.BootID = id, bootID
		results <- nil
	}
	claim.waitUntilOpen = sync.OnceValues(func() (*store.Store, error) { return store.Open(options) })
	go func() {
		_, err := claim.waitUntilOpen()
		results <- err
	}()
	err := <-results
	return claim, err
}

// validateStore refuses the first of unclaimed if it is a duplicate, or if mountPoint, where it was last seen, is not
// mounted. It writes nothing.
func validateStore(unclaimed []storeSurvey, mountPoint string, claims []claimedStore) error {
	switch survey := unclaimed[0]; {
	case survey.idError == nil:
		if original := findOriginal(survey, unclaimed[1:], claims); original != "" {
			return fmt.Errorf("%s is a second path to, or an image of, the store in %s", survey.directory, original)
		}
	case errors.Is(survey.idError, fs.ErrNotExist) && mountPoint != "" && findMountPoint(mountPoint) != mountPoint:
		return fmt.Errorf("store %s is absent because %s is not mounted", survey.directory, mountPoint)
	}
	return nil
}

// findOriginal returns another directory that has the store of survey and is claimed or newer, or "".
func findOriginal(survey storeSurvey, unclaimed []storeSurvey, claims []claimedStore) string {
	for _, claim := range claims {
		if claim.ID == survey.id {
			return claim.Directory
		}
	}
	for _, later := range unclaimed {
		if later.idError == nil && later.id == survey.id && later.history.isNewerThan(survey.history) {
			return later.directory
		}
	}
	return ""
}

func buildStoreOptions(node config.BlockServer, configured config.Store) store.Options {
	var fileSystem vfs.FS = independentLockFS{vfs.Default}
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
