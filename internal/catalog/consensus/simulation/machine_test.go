package simulation

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"hash/crc64"
	"io"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/raftlog/logtest"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

// reservationDistance is that of a reserved index from the applied one.
const reservationDistance = 6

var hashTable = crc64.MakeTable(crc64.ISO)

// machineState is the replicated state. Hash covers every command up to Index.
type machineState struct {
	Index, Hash uint64
	Metadata    []byte
}

// machine implements core.StateMachine with the weakest durability that the interface allows.
type machine struct {
	replica *replica
	// states holds the durable state, and then the state after each later batch.
	states []machineState
	staged *machineState
}

func (m *machine) getState() machineState { return m.states[len(m.states)-1] }

// crash returns the machine as a restart could find it.
func (m *machine) crash() *machine {
	w := m.replica.world
	return &machine{replica: m.replica, states: []machineState{pickValue(w, m.states[0], pickValue(w, m.states...))}}
}

func (m *machine) Prefetch([]byte) {}

// GetReservedIndex returns an index that is sometimes ahead of the log's end, and sometimes behind it.
func (m *machine) GetReservedIndex(command []byte) uint64 {
	w := m.replica.world
	if w.reservationInterval == 0 || len(command) == 0 || binary.LittleEndian.Uint32(command)%w.reservationInterval != 0 {
		return 0
	}
	w.counts["reserved index"]++
	return m.getState().Index + reservationDistance
}

func (m *machine) Apply(firstIndex uint64, commands [][]byte, metadata []byte) []any {
	w, state := m.replica.world, m.getState()
	if firstIndex != state.Index+1 {
		w.failf("%s applies index=%d after index=%d", m.replica.name, firstIndex, state.Index)
	}
	var results []any
	for _, command := range commands {
		state.Index, state.Hash = state.Index+1, crc64.Update(state.Hash+1, hashTable, command)
		w.checkAppliedEntry(m.replica, state, command)
		results = append(results, state.Index)
	}
	if metadata != nil {
		state.Metadata = metadata
	}
	w.checkMetadata(m.replica, state)
	m.states = append(m.states, state)
	return results
}

func (m *machine) GetApplied() (uint64, []byte) { return m.getState().Index, m.getState().Metadata }

func (m *machine) Sync() error {
	err := m.replica.injectDiskFault(logtest.Extend)
	if err == nil {
		m.states = []machineState{m.getState()}
	}
	return err
}

func (m *machine) OpenSnapshot() (uint64, []byte, io.ReadCloser) {
	state := m.getState()
	content, _ := json.Marshal(state) // The type has no field that can fail.
	return state.Index, state.Metadata, io.NopCloser(bytes.NewReader(content))
}

func (m *machine) StageSnapshot(content io.Reader) error {
	m.staged = nil
	if err := m.replica.injectDiskFault(logtest.Extend); err != nil {
		return err
	}
	return json.NewDecoder(content).Decode(&m.staged)
}

func (m *machine) InstallSnapshot() error {
	if err := m.replica.injectDiskFault(logtest.Rename); err != nil {
		return err
	}
	if m.staged.Index < m.getState().Index {
		m.replica.world.failf("%s installs a snapshot at index=%d over index=%d",
			m.replica.name, m.staged.Index, m.getState().Index)
	}
	m.states, m.staged = []machineState{*m.staged}, nil
	return nil
}

func (m *machine) ListBlockServers() (level feature.Level, servers []core.BlockServer, err error) {
	for _, s := range m.replica.world.servers {
		if !s.isRemoved && m.getState().Index > 0 {
			servers = append(servers, s.BlockServer)
		}
	}
	return m.replica.world.level, servers, nil
}

// PlanEra reports no revision, so only the witnesses keep an era from being used twice.
func (m *machine) PlanEra(bool) (core.EraPlan, error) { return core.EraPlan{Apply: m.beginEra}, nil }

func (m *machine) beginEra(commands [][]byte, index uint64, metadata []byte) {
	w, state := m.replica.world, machineState{Index: index, Hash: index, Metadata: metadata}
	if block.GetEra(index) <= block.GetEra(w.history.lastIndex) {
		w.failf("%s begins era=%d again", m.replica.name, block.GetEra(index))
	}
	w.history.retainedIndex = m.getState().Index + uint64(len(commands))
	w.checkAppliedEntry(m.replica, state, nil)
	w.checkMetadata(m.replica, state)
	w.recordEvent(m.replica, "new era")
	m.states = append(m.states, state)
}
