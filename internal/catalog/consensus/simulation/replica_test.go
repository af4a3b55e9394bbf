package simulation

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/raftlog"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/raftlog/logtest"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// replica is one machine: what outlasts a process, and the faults that are in force.
type replica struct {
	world   *world
	name    string
	markers vfs.FS
	diskImage
	// process is nil while the replica is stopped.
	process *process
	// detached is the other machine of this name, which has lost the address, or nil.
	detached *replica
	// isDamaged is true from the loss of durable data until the replica has caught up as a voter.
	isDamaged bool
	// mayNeedRecovery is false if the next start must be an ordinary one.
	mayNeedRecovery bool
	conditions
}

type diskImage struct {
	disk    *logtest.Disk
	machine *machine
}

type conditions struct {
	syncDelay, sendDelay, queueDelay time.Duration
	// These are the times at which the faults end.
	pauseEnd, stallEnd, fullEnd time.Duration
	isApplyStalled              bool
	// operationsUntilFailure, if positive, counts down to the disk operation from which all fail with EIO.
	operationsUntilFailure int
	// retransmissionPercent is reported for the segments that the replica receives.
	retransmissionPercent uint32
	// cpuShare is the CPU time that the process reports for each unit of virtual time.
	cpuShare time.Duration
}

func newReplica(w *world, name string) *replica {
	r := &replica{world: w, name: name, markers: vfs.NewMem(), mayNeedRecovery: true}
	r.diskImage = r.newEmptyImage()
	return r
}

func (r *replica) newEmptyImage() diskImage {
	return diskImage{logtest.NewDisk(), &machine{replica: r, states: []machineState{{}}}}
}

// copyImage returns what a power loss at this instant would leave.
func (r *replica) copyImage() diskImage {
	return diskImage{r.disk.Crash(r.world.random), r.machine.crash()}
}

func (r *replica) getLogOptions() raftlog.Options {
	return raftlog.Options{
		FS: r.disk, Directory: "/raft", MarkerFS: r.markers, MarkerDirectory: "/markers", SegmentSize: 1024,
	}
}

func (r *replica) getStatistics() core.Statistics {
	if r.process == nil {
		return core.Statistics{}
	}
	return r.process.node.Statistics()
}

func (r *replica) listAlerts() []*protocol.Alert {
	status := &protocol.ClusterStatus{}
	if r.process != nil {
		r.process.node.ReportStatus(status)
	}
	return status.Alerts
}

func (r *replica) hasAddress() bool { return r.world.getReplica(r.name) == r }

// replaceMachine gives the address to a spare machine that has image as its disk. r keeps running.
func (r *replica) replaceMachine(image diskImage) (spare *replica) {
	r.detached = newReplica(r.world, r.name)
	r.detached.replaceDisk(image)
	spare = r.moveAddress()
	spare.start()
	return spare
}

// moveAddress gives the address to the detached machine, and returns it.
func (r *replica) moveAddress() *replica {
	w, other := r.world, r.detached
	w.replicas[slices.Index(w.replicas, r)], other.detached = other, r
	w.recordEvent(r, "address move")
	return other
}

func (r *replica) injectDiskFault(operation logtest.Operation) error {
	if r.operationsUntilFailure == 1 {
		return syscall.EIO
	}
	r.operationsUntilFailure = max(0, r.operationsUntilFailure-1)
	if operation == logtest.Extend && r.world.now < r.fullEnd {
		r.world.recordEvent(r, "ENOSPC")
		return syscall.ENOSPC
	}
	return nil
}

// Write prints one line of the replica's log.
func (r *replica) Write(line []byte) (int, error) {
	return fmt.Printf("%-14s %s: %s", r.world.now, r.name, line)
}

func (r *replica) start() {
	if r.process != nil {
		return
	}
	w := r.world
	r.disk.Fault, r.operationsUntilFailure = r.injectDiskFault, 0
	log, contents, err := raftlog.Open(r.getLogOptions())
	require.NoError(w.t, err)
	p, config := &process{replica: r, startTime: w.now}, w.template
	config.Name, config.Address, config.Environment, config.Log, config.Machine = r.name, r.name, p, log, r.machine
	config.Random, config.Logger = rand.New(rand.NewPCG(w.random.Uint64(), 0)), slog.New(slog.DiscardHandler)
	config.Cluster, config.CountSegments = r.machine, w.newSegmentCounter()
	if *traceEvents {
		config.Logger = slog.New(slog.NewTextHandler(r, &slog.HandlerOptions{Level: slog.LevelDebug}))
	}
	p.node, err = core.NewEngine(config, contents)
	require.NoError(w.t, err)
	r.process = p
	if p.node.Statistics().IsRecovering && !r.mayNeedRecovery {
		w.failf("%s polls although its disk and its marker are intact", r.name)
	}
	w.recordEvent(r, "start")
	p.post(0, func() {})
	p.post(w.drawDuration(core.TickInterval), p.tick)
}

// kill ends the process. The operating system keeps its unsynced writes and the marker.
func (r *replica) kill() {
	if r.process == nil {
		return
	}
	statistics, counts := r.getStatistics(), r.world.counts
	counts["snapshot"] += statistics.SnapshotCount
	counts["recovery"] += statistics.RecoveryCount
	counts["log copy"] += statistics.LogCopyCount
	counts["rejoin"] += statistics.RejoinCount
	counts["leadership transfer"] += statistics.TransferCount
	r.world.recordEvent(r, "kill")
	r.process, r.machine = nil, r.machine.crash()
}

func (r *replica) restart() {
	r.kill()
	r.start()
}

// dropUnsyncedWrites ends the process and loses what a power loss could, except the marker.
func (r *replica) dropUnsyncedWrites() {
	r.kill()
	r.diskImage = r.copyImage()
	r.world.recordEvent(r, "loss of unsynced writes")
}

func (r *replica) reboot() {
	r.dropUnsyncedWrites()
	r.markers, r.mayNeedRecovery = vfs.NewMem(), true
	r.world.recordEvent(r, "reboot")
}

func (r *replica) replaceDisk(image diskImage) {
	r.kill()
	r.diskImage, r.isDamaged, r.mayNeedRecovery = image, true, true
	r.diskImage = r.copyImage()
	r.machine.replica = r
	r.world.recordEvent(r, "disk replacement")
}

func (r *replica) eraseDisk() { r.replaceDisk(r.newEmptyImage()) }

// handleFailure restarts a process whose storage has failed.
func (r *replica) handleFailure(err error) {
	w := r.world
	if !errors.Is(err, syscall.EIO) {
		w.failf("%s failed: %v", r.name, err)
	}
	w.recordEvent(r, "EIO")
	pickValue(w, r.kill, r.dropUnsyncedWrites)()
	w.schedule(w.drawDuration(200*time.Millisecond), r.start)
}
