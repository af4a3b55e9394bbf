package mount

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/semaphore"

	"github.com/timbrel-animation/cowstore"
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
}

// defaultHandler answers ENOSYS. Its methods are embedded one level deeper, so those of the other handlers hide them.
type defaultHandler struct{ fuse.RawFileSystem }

func newFileSystem(ctx context.Context, client *cowstore.Client, root cowstore.FileInfo, options Options) *fileSystem {
	v := &volume{
		ctx: ctx, client: client, logger: options.Logger, owner: *fuse.CurrentOwner(),
		inodes:  newInodeTable(root, newInodePathCheck(ctx, client)),
		fileCtx: client.NewTransferContext(ctx), pathLock: newPathLock(),
	}
	publisher := &publisher{
		volume: v, spools: newSpoolDirectory(options),
		stagingBudget: semaphore.NewWeighted(stagingBudgetSize), stopping: make(chan struct{}),
	}
	resolver := &resolver{volume: v, publisher: publisher}
	opens := &openHandler{volume: v, publisher: publisher, resolver: resolver}
	return &fileSystem{
		volume:           v,
		attributeHandler: &attributeHandler{volume: v, opens: opens, publisher: publisher},
		directoryHandler: &directoryHandler{volume: v, resolver: resolver},
		entryHandler:     &entryHandler{volume: v, opens: opens, resolver: resolver},
		fileHandler:      &fileHandler{volume: v, publisher: publisher},
		lockHandler:      &lockHandler{volume: v, publisher: publisher},
		renameHandler:    &renameHandler{volume: v, publisher: publisher, resolver: resolver},
		usageHandler:     &usageHandler{volume: v},
		openHandler:      opens,
		defaultHandler:   defaultHandler{fuse.NewDefaultRawFileSystem()},
		publisher:        publisher,
	}
}

// Init implements fuse.RawFileSystem.
func (fs *fileSystem) Init(server *fuse.Server) { fs.server = server }
