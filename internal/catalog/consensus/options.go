package consensus

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/raftlog"
)

const (
	defaultMaxLogSize = 64 << 20
	// catchUpLogFactor times defaultMaxLogSize is about two minutes of 6,000 commits a second.
	catchUpLogFactor = 8
	segmentsPerLog   = 16
	logPageSize      = 4096
)

// StateMachine is the replicated state.
type StateMachine = core.StateMachine

// Statistics holds a replica's gauges and counters.
type Statistics = core.Statistics

// ReadWaits is part of Statistics.
type ReadWaits = core.ReadWaits

// Options configures one replica.
type Options struct {
	// FS holds Directory and MarkerDirectory. The default is the operating system's.
	FS vfs.FS
	// Directory holds only the Raft log.
	Directory string
	// MarkerDirectory must lose its files on reboot, and must not be restored with the data directory (R14). Replicas
	// and clusters may share it. The default is /dev/shm/cowstore-UID.
	MarkerDirectory          string
	ClusterID, Name, Address string
	// Peers are the addresses at which a replica with an empty disk finds the others. They may include Address.
	Peers   []string
	Machine StateMachine
	Cluster core.Cluster
	Caller  rpc.Caller
	// BypassCaller, if not nil, carries heartbeats past large entries. It must share no connection with Caller.
	BypassCaller rpc.Caller
	// ObserveWitness, if not nil, is called for each witness that answers a start or a recovery, before its answer counts.
	ObserveWitness func(ctx context.Context, address string)
	// Logger must not block (see asynclog), or a stalled log file would stop Raft.
	Logger *slog.Logger
	// MaxLogSize bounds the bytes of applied entries while no member lags. The default is 64 MiB.
	MaxLogSize int
	// GetStateSize returns the bytes of Machine on disk, and must not block. It may be nil.
	GetStateSize func() int64
	// IsSimulated lets the replica run in a synctest bubble. It then measures neither the network poller nor CPU time.
	IsSimulated bool
	// CountSegments is that of core.Config, for the connections of Caller.
	CountSegments func(address string) (sentCount, retransmittedCount uint32)
}

func (o Options) applyDefaults() Options {
	if o.FS == nil {
		o.FS = vfs.Default
	}
	o.MarkerDirectory = cmp.Or(o.MarkerDirectory, fmt.Sprintf("/dev/shm/cowstore-%d", os.Getuid()))
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	o.MaxLogSize = cmp.Or(o.MaxLogSize, defaultMaxLogSize)
	return o
}

// computeCatchUpLogSize keeps no log that far exceeds the state, whose snapshot is then the smaller transfer.
func (o Options) computeCatchUpLogSize() int {
	const logBytesPerStateByte = 2
	size := catchUpLogFactor * o.MaxLogSize
	if o.GetStateSize != nil {
		size = min(size, logBytesPerStateByte*int(o.GetStateSize()))
	}
	return size
}

func (o Options) buildLogOptions() raftlog.Options {
	o = o.applyDefaults()
	bootID, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Without it, only tmpfs reveals a reboot.
	return raftlog.Options{
		BootID: bootID,
		FS:     o.FS, Directory: o.Directory, MarkerFS: o.FS, MarkerDirectory: o.MarkerDirectory,
		Owner: raftlog.NewOwner(o.ClusterID, o.Name), SegmentSize: o.MaxLogSize / segmentsPerLog, PageSize: logPageSize,
	}
}

// CheckIdentity refuses a directory that holds the log of another cluster or replica. It writes nothing.
func CheckIdentity(options Options) error { return raftlog.CheckIdentity(options.buildLogOptions()) }
