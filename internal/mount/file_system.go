package mount

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/mount/process"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/semaphore"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/mount/spool"
)

// fileSystem combines the handlers of the FUSE requests.
type fileSystem struct {
	*volume
	*attributeHandler
	*directoryHandler
	*entryHandler
	*fileHandler
	*lockHandler
	*openHandler
	*renameHandler
	*usageHandler
	defaultHandler
	publisher *publisher
	relocator *relocator
}

// defaultHandler answers ENOSYS. Its methods are embedded one level deeper, so those of the other handlers hide them.
type defaultHandler struct{ fuse.RawFileSystem }

func newFileSystem(ctx context.Context, client *cowstore.Client, root cowstore.FileInfo, options Options) *fileSystem {
	v := &volume{
		ctx: ctx, client: client, logger: options.Logger, owner: *fuse.CurrentOwner(), timeout: options.Timeout,
		fileCtx: client.NewTransferContext(ctx), namespace: catalogNamespace{client},
		isShared: options.IsShared, symlinks: newSymlinkMapper(options, root.Path),
		processes: &process.Proc{}, unmounting: make(chan struct{}),
		segmentBudget: semaphore.NewWeighted(maxLoadingSegments), pinBudget: semaphore.NewWeighted(maxTemporaryPinCount),
	}
	v.inodes = newInodeTable(v.newInode(kindEntry, root), &v.locks)
	publisher := &publisher{
		volume: v, spools: spool.NewDirectory(options.RecoveryDirectory, options.ClusterID),
		stagingBudget: semaphore.NewWeighted(stagingBudgetSize), appendCommitDelay: defaultAppendCommitDelay,
	}
	resolver := &resolver{volume: v, publisher: publisher}
	opens := &openHandler{volume: v, publisher: publisher, resolver: resolver}
	directories := &directoryHandler{volume: v}
	relocator := &relocator{
		volume: v, mountPoint: options.Directory, directories: &directories.directories,
		mayHaveOrigins: sched.NewSignal(),
	}
	v.inodes.recordDeparture = relocator.recordDeparture
	return &fileSystem{
		volume:           v,
		attributeHandler: &attributeHandler{volume: v, opens: opens, publisher: publisher},
		directoryHandler: directories,
		entryHandler:     &entryHandler{volume: v, opens: opens, resolver: resolver},
		fileHandler:      &fileHandler{volume: v, publisher: publisher},
		lockHandler:      &lockHandler{volume: v, publisher: publisher},
		renameHandler:    &renameHandler{volume: v, publisher: publisher, resolver: resolver},
		usageHandler:     &usageHandler{volume: v},
		openHandler:      opens,
		defaultHandler:   defaultHandler{fuse.NewDefaultRawFileSystem()},
		publisher:        publisher,
		relocator:        relocator,
	}
}

// Init implements fuse.RawFileSystem.
func (fs *fileSystem) Init(server *fuse.Server) { fs.server = server }
