// Package inject makes the disk, the network and the wall clock of the current process misbehave as a file says. Only
// the fault tool links it, so a release build has no such code. It needs no privileges.
package inject

import (
	"encoding/json"
	"os"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/network/transport"
	"github.com/timbrel-animation/cowstore/internal/node"
)

// FileName is the name of the conditions file in a cluster's directory.
const FileName = "conditions.json"

// pollInterval is how soon a process notices a change of the conditions.
const pollInterval = 20 * time.Millisecond

// Conditions are the faults in effect in a cluster.
type Conditions struct {
	// NamesByAddress identifies the node at the other end of a connection. Connections to other addresses are not
	// relayed, so they have neither faults nor overhead.
	NamesByAddress map[string]string
	Processes      map[string]Process
}

// Process holds the faults of one node or recorder. The zero value has none.
type Process struct {
	// SyncDelay is added to each fsync.
	SyncDelay time.Duration
	// IsDiskStalled blocks every operation on the data directory.
	IsDiskStalled bool
	// DiskSize, if positive, is the size in bytes of the file system that holds the data directory.
	DiskSize int64
	// NetworkDelay is added to everything that the process sends or receives.
	NetworkDelay time.Duration
	// BlockedDestinations get nothing that this process sends, and it gets nothing from BlockedSources.
	BlockedDestinations, BlockedSources []string
	// FlapPeriod, if positive, limits that blocking to every second period.
	FlapPeriod time.Duration
	// MaxMessageSize, if positive, stalls a connection of the process once more bytes are sent on it together.
	MaxMessageSize int
	// RefusesHandshakes ends each connection to the process with a TLS alert, as soon as it is used.
	RefusesHandshakes bool
	// FailingMethod names a method for which the process returns errcode.Internal.
	FailingMethod string
	// ClockOffset is added to the wall clock.
	ClockOffset time.Duration
}

// Save atomically replaces the file at path.
func (c Conditions) Save(path string) error {
	encoded, err := json.Marshal(c)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", encoded, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// injector applies the conditions to the process with the given name.
type injector struct {
	path, name string
	conditions atomic.Pointer[Conditions]
}

// Install subjects this process to the conditions at path for the rest of its life. Call it before any file or
// connection is opened. dataDirectory is empty for a process without a disk.
func Install(path, name, dataDirectory string) error {
	i := &injector{path: path, name: name}
	if err := i.loadConditions(); err != nil {
		return err
	}
	go func() {
		for range time.Tick(pollInterval) {
			// The file disappears only when the cluster is removed.
			_ = i.loadConditions()
		}
	}()
	if dataDirectory != "" {
		vfs.Default = newDisk(i, vfs.Default, dataDirectory)
	}
	transport.DialSocket = i.wrapDialer(transport.DialSocket)
	node.WrapHandler = i.wrapHandler
	sched.System = steppedClock{sched.System, i}
	return nil
}

func (i *injector) loadConditions() error {
	encoded, err := os.ReadFile(i.path)
	if err != nil {
		return err
	}
	var conditions Conditions
	if err := json.Unmarshal(encoded, &conditions); err != nil {
		return err
	}
	i.conditions.Store(&conditions)
	return nil
}

func (i *injector) getProcess(name string) Process { return i.conditions.Load().Processes[name] }

// steppedClock is a scheduler whose wall clock is wrong by ClockOffset.
type steppedClock struct {
	sched.Scheduler
	injector *injector
}

func (c steppedClock) WallTime() time.Time {
	return c.Scheduler.WallTime().Add(c.injector.getProcess(c.injector.name).ClockOffset)
}
