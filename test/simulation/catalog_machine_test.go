package simulation

import (
	"bytes"
	"context"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	catalogserver "github.com/timbrel-animation/cowstore/internal/catalog/server"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
)

func openMachine(fileSystem vfs.FS) *state.Machine {
	machine := mustSucceed(state.Open(state.Options{FS: fileSystem, Directory: "/state", CacheSize: 8 << 20}))
	catalogserver.RegisterCommands(machine)
	return machine
}

// initializeMachine writes the first state of a cluster that was created at level.
func initializeMachine(machine *state.Machine, level feature.Level, initial settings.Settings) {
	log := initialLevelLog{state.NewLocalLog(machine), level}
	panicOnError(namespace.Initialize(context.Background(), state.NewDatabase(machine, log), initial))
}

// initialLevelLog keeps a new cluster at level.
type initialLevelLog struct {
	state.Log
	level feature.Level
}

func (l initialLevelLog) Propose(ctx context.Context, command []byte) (any, error) {
	if command[0] == commandRaiseLevel {
		command = append(command[:1:1], mustSucceed(proto.Marshal(&protocol.FeatureLevel{Level: l.level.Encode()}))...)
	}
	return l.Log.Propose(ctx, command)
}

// observedMachine is a core.StateMachine that reports to the oracle, and updates a catalogDisk.
type observedMachine struct {
	*state.Machine
	name   string
	oracle *logOracle
	files  *storetest.Disk
	disk   *catalogDisk
}

func (c *catalogHost) openObservedMachine() *observedMachine {
	files := c.disk.state.Crash(nil)
	return &observedMachine{Machine: openMachine(files), name: c.name, oracle: c.oracle.log, files: files, disk: c.disk}
}

func (m *observedMachine) Apply(firstIndex uint64, commands [][]byte, metadata []byte) []any {
	// hashInterval is the number of entries between two comparisons with the reference.
	const hashInterval = 1024
	m.oracle.checkBatch(m.name, firstIndex, commands, metadata)
	results := m.Machine.Apply(firstIndex, commands, metadata)
	m.disk.appliedIndex = max(m.disk.appliedIndex, firstIndex+uint64(len(commands))-1)
	if firstIndex%hashInterval < uint64(len(commands)) {
		m.oracle.compareState(m.name, m.Machine)
	}
	return results
}

func (m *observedMachine) Sync() error {
	defer m.saveState()
	return m.Machine.Sync()
}

// OpenSnapshot reads the whole snapshot, because nothing closes one that the network loses.
func (m *observedMachine) OpenSnapshot() (uint64, []byte, io.ReadCloser) {
	index, metadata, content := m.Machine.OpenSnapshot()
	defer content.Close()
	return index, metadata, io.NopCloser(bytes.NewReader(mustSucceed(io.ReadAll(content))))
}

func (m *observedMachine) InstallSnapshot() error {
	defer m.saveState()
	defer m.oracle.compareState(m.name, m.Machine)
	return m.Machine.InstallSnapshot()
}

func (m *observedMachine) saveState() {
	index, _ := m.GetApplied()
	m.disk.state, m.disk.appliedIndex = m.files.Crash(nil), max(m.disk.appliedIndex, index)
}

// observedCluster is a core.Cluster that reports each new era to the oracle.
type observedCluster struct {
	core.Cluster
	machine *observedMachine
}

func (c observedCluster) PlanEra(isForced bool) (core.EraPlan, error) {
	plan, err := c.Cluster.PlanEra(isForced)
	m, apply := c.machine, plan.Apply
	plan.Apply = func(commands [][]byte, index uint64, metadata []byte) {
		appliedIndex, _ := m.GetApplied()
		m.oracle.checkBatch(m.name, appliedIndex+1, commands, nil)
		apply(commands, index, metadata)
		m.oracle.beginEra(m.Machine, appliedIndex+uint64(len(commands)))
	}
	return plan, err
}
