package state

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
)

// Log orders commands and applies them to a Machine.
type Log interface {
	// Propose returns the result that Machine.Apply returned for command.
	Propose(ctx context.Context, command []byte) (any, error)
	// ReadBarrier returns once the machine has applied every command that was committed before the call. It fails
	// on a follower, unless IsFollowerReadAllowed(ctx).
	ReadBarrier(ctx context.Context) error
}

// Database is a Machine together with the Log that feeds it.
type Database struct {
	machine *Machine
	log     Log
	// hasSupportedLevel saves reading a level that can no longer change.
	hasSupportedLevel atomic.Bool
	proposalLock      sharedLock
	batcher           commandBatcher
	stagingQueue      stagingQueue
	// searchedInstallation is 1 plus the installationCount at the last search that found no costly row.
	searchedInstallation atomic.Uint64
	// handleDecline is nil until SetDeclineHandler is called.
	handleDecline func(ctx context.Context, keys []uint64) error
}

// NewDatabase joins machine and log.
func NewDatabase(machine *Machine, log Log) *Database { return &Database{machine: machine, log: log} }

// Read calls read with a linearizable snapshot. It fails if read comes upon a damaged row.
func (d *Database) Read(ctx context.Context, read func(Reader) error) error {
	if err := d.log.ReadBarrier(ctx); err != nil {
		return err
	}
	if err := d.machine.checkSuspension(errcode.Unavailable); err != nil {
		return err
	}
	return d.ReadLocal(read)
}

// ReadLocal calls read with a snapshot of this replica, which may be stale. It fails, in the middle of read, if
// that comes upon a damaged row.
func (d *Database) ReadLocal(read func(Reader) error) error {
	snapshot := d.machine.storage.acquireView()
	defer snapshot.release()
	return d.machine.catchDamage(errcode.Unavailable, func() error { return read(snapshot) })
}

// NewLocalLog returns an unreplicated Log that applies each command at once. It prepares the state of a new replica.
func NewLocalLog(machine *Machine) Log { return &localLog{machine: machine} }

type localLog struct {
	mutex   sync.Mutex
	machine *Machine
}

func (l *localLog) Propose(_ context.Context, command []byte) (any, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index, _ := l.machine.GetApplied()
	commands := make([][]byte, max(l.machine.GetReservedIndex(command), index+1)-index)
	commands[len(commands)-1] = command
	return l.machine.Apply(index+1, commands, nil)[len(commands)-1], nil
}

func (l *localLog) ReadBarrier(context.Context) error { return nil }
