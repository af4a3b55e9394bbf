package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store"
	"github.com/timbrel-animation/cowstore/internal/blockserver/storeset"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/config"
)

// storeManager adds stores to a running block server, and closes those that are removed or have failed. The
// configuration file changes first, so a restart repeats or keeps each change.
type storeManager struct {
	// lifetime ends with the server.
	lifetime    context.Context
	node        config.BlockServer
	set         *storeset.Set
	files       *serverFiles
	storeFailed sched.Signal
	// requestHeartbeat makes the catalog learn of a change at once.
	requestHeartbeat func()

	// mutex serializes the changes.
	mutex sync.Mutex
}

func (m *storeManager) registerHandlers(mux *rpc.Mux) {
	rpc.Handle(mux, protocol.OpenStore, m.openStore)
	rpc.Handle(mux, protocol.CloseStore, m.closeStore)
}

// findEntry returns false if no store of the server has directory.
func (m *storeManager) findEntry(directory string) (storeset.Entry, bool) {
	for _, entry := range m.set.ListEntries() {
		if filepath.Clean(entry.Directory) == filepath.Clean(directory) {
			return entry, true
		}
	}
	return storeset.Entry{}, false
}

func (m *storeManager) configureStore(directory string, capacityBytes int64) config.Store {
	return config.Store{
		Directory: directory, Capacity: config.Size(capacityBytes), SimulateHardDisk: m.node.Stores[0].SimulateHardDisk,
	}
}

func (m *storeManager) openStore(
	_ context.Context, request *protocol.AddStoreRequest,
) (*protocol.StoreLocation, error) {
	if request.Server != m.node.Name {
		return nil, errcode.Conflict.Errorf("block server %q has the address of %q", m.node.Name, request.Server)
	}
	if !filepath.IsAbs(request.Directory) {
		return nil, errcode.InvalidArgument.Errorf("directory=%q must be an absolute path on the server", request.Directory)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	configured := m.configureStore(filepath.Clean(request.Directory), request.CapacityBytes)
	previous, isConfigured := m.findEntry(configured.Directory)
	if isConfigured && !previous.HasFailed() {
		return &protocol.StoreLocation{Id: uint64(previous.ID), Directory: previous.Directory}, nil
	}
	if previous.Store != nil {
		if err := closeWithTimeout(previous); err != nil {
			return nil, errcode.Conflict.Errorf("the failed store is still open: %s", err.Error())
		}
	}
	claim, err := accessStore(hungStores{}, configured.Directory, func() (claimedStore, error) {
		return m.claimStore(configured)
	})
	if err != nil {
		return nil, errcode.Conflict.Errorf("block server %q cannot use %s: %s",
			m.node.Name, configured.Directory, err.Error())
	}
	if isConfigured {
		m.set.RemoveEntry(previous)
	}
	m.publishClaim(claim)
	slog.Info("store added", "directory", claim.Directory)
	return &protocol.StoreLocation{Id: uint64(claim.ID), Directory: claim.Directory}, nil
}

// publishClaim adds a store to the set, and opens it in the background.
func (m *storeManager) publishClaim(claim claimedStore) {
	m.set.Put(claim.Entry)
	m.publishChange()
	go func() {
		if claim.finishOpening(m.lifetime, m.set) != nil {
			m.storeFailed.Notify()
		}
		m.requestHeartbeat()
	}()
}

// replaceStoreID is repair.Options.ReplaceStoreID. After an error, the store has failed.
func (m *storeManager) replaceStoreID(id block.StoreID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	entries := m.set.ListEntries()
	index := slices.IndexFunc(entries, func(entry storeset.Entry) bool { return entry.ID == id && entry.Store != nil })
	if index < 0 {
		return
	}
	entry := entries[index]
	options := buildStoreOptions(m.node, m.configureStore(entry.Directory, entry.Store.GetCapacityLimit()))
	claim, err := accessStore(hungStores{}, entry.Directory, func() (claimedStore, error) {
		if err := entry.Store.Close(); err != nil {
			return claimedStore{}, err
		}
		if err := store.ReplaceID(options); err != nil {
			return claimedStore{}, err
		}
		claim, err := claimStore(options)
		if err == nil {
			claim.BootHistory = recordBoot(entry.Directory, claim.BootID, loadHistory(entry.Directory).MountPoints)
		}
		return claim, err
	})
	if err != nil {
		entry.Store, entry.Err = nil, fmt.Errorf("replace the ID of store %s: %w", entry.Directory, err)
		recordOpenResult(m.set, entry)
		return
	}
	m.set.RemoveEntry(entry)
	m.publishClaim(claim)
	slog.Warn("another server has a duplicate of the store, which therefore has a new ID", "directory", entry.Directory)
}

// claimStore makes the checks of a start, and records the store in the configuration.
func (m *storeManager) claimStore(configured config.Store) (claimedStore, error) {
	directory := configured.Directory
	if err := m.validateDirectory(directory); err != nil {
		return claimedStore{}, err
	}
	var working []claimedStore
	surveys := []storeSurvey{{directory: directory}}
	for _, entry := range m.set.ListEntries() {
		surveys = append(surveys, storeSurvey{directory: entry.Directory})
		if !entry.HasFailed() {
			working = append(working, claimedStore{Entry: entry})
		}
	}
	options, mountPoints := buildStoreOptions(m.node, configured), mergeMountPoints(m.node, surveys)
	surveys[0].id, surveys[0].idError = store.ReadID(options)
	if err := validateStore(surveys[:1], mountPoints[directory], working); err != nil {
		return claimedStore{}, err
	}
	claim, err := claimStore(options)
	if err != nil {
		return claimedStore{}, err
	}
	if err := m.node.AddStore(configured); err != nil {
		if opened, openError := claim.waitUntilOpen(); openError == nil {
			err = errors.Join(err, opened.Close())
		}
		return claimedStore{}, err
	}
	mountPoints[directory] = findMountPoint(directory)
	saveServerMountPoints(m.node, mountPoints)
	claim.BootHistory = recordBoot(directory, claim.BootID, mountPoints)
	return claim, nil
}

// validateDirectory refuses what is probably a typing error: a directory without a parent, inside or around another
// store, or with other files.
func (m *storeManager) validateDirectory(directory string) error {
	resolved := resolveDirectory(directory)
	for _, entry := range m.set.ListEntries() {
		other := filepath.Clean(entry.Directory)
		// An access to the disk of a failed store may hang.
		if areNested(directory, other) || !entry.HasFailed() && areNested(resolved, resolveDirectory(other)) {
			return fmt.Errorf("it would contain, or be inside, the store in %s", other)
		}
	}
	if _, err := os.Stat(filepath.Dir(directory)); err != nil {
		return err
	}
	files, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	files = slices.DeleteFunc(files, func(file fs.DirEntry) bool { return file.Name() == "lost+found" })
	if len(files) > 0 && !slices.ContainsFunc(files, func(file fs.DirEntry) bool { return store.IsOwnFile(file.Name()) }) {
		return fmt.Errorf("it is not empty and holds no store: it has %q", files[0].Name())
	}
	return nil
}

func areNested(first, second string) bool {
	return strings.HasPrefix(first, second+"/") || strings.HasPrefix(second, first+"/")
}

// resolveDirectory follows the symlinks in the part of directory that exists.
func resolveDirectory(directory string) string {
	if resolved, err := filepath.EvalSymlinks(directory); err == nil {
		return resolved
	}
	if parent := filepath.Dir(directory); parent != directory {
		return filepath.Join(resolveDirectory(parent), filepath.Base(directory))
	}
	return directory
}

func (m *storeManager) closeStore(_ context.Context, location *protocol.StoreLocation) (*protocol.Empty, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	entry, isConfigured := m.findEntry(location.Directory)
	switch {
	case !isConfigured:
		return nil, nil
	case entry.HasFailed():
	case entry.IsOpening() || uint64(entry.ID) != location.Id || len(entry.Store.ListReplicas()) > 0:
		return nil, errcode.Conflict.Errorf("the store in %s is opening, has partitions or is another one", entry.Directory)
	}
	if err := m.node.RemoveStore(entry.Directory); err != nil {
		return nil, errcode.Conflict.Errorf("%s", err.Error())
	}
	// The catalog lists the store until its files are closed, so that it can be unmounted once it is gone.
	if entry.Store != nil && entry.Store.Err() == nil {
		logCloseError(entry, closeWithTimeout(entry))
	} else if entry.Store != nil {
		go func() { logCloseError(entry, entry.Store.Close()) }()
	}
	m.set.RemoveEntry(entry)
	m.publishChange()
	slog.Info("store removed", "directory", entry.Directory)
	return nil, nil
}

func closeWithTimeout(entry storeset.Entry) error {
	_, err := accessStore(hungStores{}, entry.Directory, func() (struct{}, error) {
		// A store that has failed repeats its error, and is closed all the same.
		if err := entry.Store.Close(); entry.Store.Err() == nil {
			return struct{}{}, err
		}
		return struct{}{}, nil
	})
	return err
}

func logCloseError(entry storeset.Entry, err error) {
	if err != nil {
		slog.Warn("close the store", "directory", entry.Directory, "error", err)
	}
}

func (m *storeManager) publishChange() {
	m.files.setDirectories(listDirectories(m.set))
	m.requestHeartbeat()
}

// run closes each store that fails, so that its disk can be unmounted, until ctx ends.
func (m *storeManager) run(ctx context.Context) {
	for sched.System.Wait(ctx, m.storeFailed, sched.NoTimeout) {
		m.closeFailedStores()
	}
}

func (m *storeManager) closeFailedStores() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, entry := range m.set.ListEntries() {
		if entry.Store != nil && entry.HasFailed() {
			// Close waits for the operations in progress, which a disk that hangs may never finish.
			go func() { _ = entry.Store.Close() }() // Its error is the store's.
			failed := entry
			failed.Store, failed.Err = nil, entry.Store.Err()
			m.set.Put(failed)
		}
	}
	m.files.setDirectories(listDirectories(m.set))
}
