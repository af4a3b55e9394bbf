package node

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/blockserver/witness"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

const witnessRetryInterval = 2 * time.Second

// errDirectoriesChanged ends the writers of the previous directories, which may no longer be mounted.
var errDirectoriesChanged = errors.New("the server's stores have changed")

// serverFiles places what a block server keeps for the catalog in the directories of its working stores: the witness
// record, the revocations, the replicas' addresses and copies of backups.
type serverFiles struct {
	// lifetime ends with the server.
	lifetime context.Context
	witness  *witness.Witness
	changed  sched.Signal

	mutex sync.Mutex
	// directories is never empty.
	directories     []string
	openRevocations revocationFileOpener
}

func newServerFiles(lifetime context.Context, name string, directories []string) *serverFiles {
	return &serverFiles{
		lifetime: lifetime, witness: openWitness(name, directories), changed: sched.NewSignal(),
		directories: directories, openRevocations: newRevocationFileOpener(lifetime, directories),
	}
}

// setDirectories ignores an empty list. It accesses no disk.
func (f *serverFiles) setDirectories(directories []string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(directories) > 0 && !slices.Equal(directories, f.directories) {
		f.directories, f.openRevocations = directories, newRevocationFileOpener(f.lifetime, directories)
		f.changed.Notify()
	}
}

func (f *serverFiles) getLocation() ([]string, revocationFileOpener) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.directories, f.openRevocations
}

func (f *serverFiles) getBackupDirectory() string {
	directories, _ := f.getLocation()
	return directories[len(directories)-1]
}

func (f *serverFiles) loadRevocations(ctx context.Context, request *protocol.Empty) (*protocol.RevocationList, error) {
	_, openRevocations := f.getLocation()
	return openRevocations.loadList(ctx, request)
}

// run keeps the files current until ctx ends. A change of the directories restarts the writers, without waiting for
// one whose disk may hang.
func (f *serverFiles) run(ctx context.Context, filter *revocationFilter, catalog *catalogclient.Client) {
	for {
		directories, openRevocations := f.getLocation()
		writerContext, cancel := context.WithCancelCause(ctx)
		var writers sync.WaitGroup
		writers.Go(func() { openRevocations().RunSaver(writerContext, filter) })
		writers.Go(func() { saveCatalogAddresses(writerContext, catalog, listAddressPaths(directories)...) })
		writers.Go(func() { f.moveWitness(writerContext, directories) })
		isChanged := sched.System.Wait(ctx, f.changed, sched.NoTimeout)
		if cancel(errDirectoriesChanged); !isChanged {
			writers.Wait()
			return
		}
	}
}

func (f *serverFiles) moveWitness(ctx context.Context, directories []string) {
	for ctx.Err() == nil {
		err := f.witness.SetDirectories(directories)
		if err == nil {
			return
		}
		slog.Debug("move the witness record", "error", err)
		_ = sched.Sleep(ctx, sched.System, witnessRetryInterval) // It fails only when ctx ends.
	}
}
