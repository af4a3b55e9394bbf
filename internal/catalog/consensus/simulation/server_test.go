package simulation

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/blockserver/witness"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/raftlog/logtest"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	initialServerCount = 3
	witnessCallTimeout = 300 * time.Millisecond
)

var errWitnessTimeout = errors.New("the block server did not answer")

// server is a block server that runs only the production witness.
type server struct {
	core.BlockServer
	world *world
	disk  *logtest.Disk
	// witness is nil while the server is stopped.
	witness *witness.Witness
	// isRemoved takes the server off the cluster map.
	isRemoved bool
}

func (w *world) addServer(rack string) *server {
	name := fmt.Sprintf("server-%d", len(w.servers)+1)
	s := &server{BlockServer: core.BlockServer{Name: name, Address: name, Rack: rack}, world: w, disk: logtest.NewDisk()}
	w.servers = append(w.servers, s)
	s.start()
	return s
}

func (s *server) start() {
	s.witness = witness.Open(witness.Options{
		FS: s.disk, Directories: []string{"/store"}, Name: s.Name, Random: s.world.random,
		Logger: slog.New(slog.DiscardHandler),
	})
}

// stop is a power loss.
func (s *server) stop() { s.witness, s.disk = nil, s.disk.Crash(s.world.random) }

func (s *server) restartErased() {
	s.disk = logtest.NewDisk()
	s.start()
}

func (s *server) handleSync(request *protocol.SyncWitnessRequest) (*protocol.WitnessState, error) {
	return s.witness.Sync(s.world.t.Context(), request)
}

// getStoredIndex returns 0 if the server is stopped or empty.
func (s *server) getStoredIndex() uint64 {
	if s.witness == nil {
		return 0
	}
	state, _ := s.witness.Sync(s.world.t.Context(), &protocol.SyncWitnessRequest{}) // A read cannot fail.
	return state.Record.GetIndex()
}

// waitForWitnesses waits until exactly the given servers are listed, and the running ones have every applied entry.
func (w *world) waitForWitnesses(expected ...*server) {
	w.t.Helper()
	w.runUntil(livenessTimeout, "the witnesses are listed and current", func() bool {
		membership := w.history.membership
		return len(membership.Witnesses) == len(expected) && !slices.ContainsFunc(expected, func(s *server) bool {
			return membership.FindWitness(s.Name).GetAddress() != s.Address ||
				s.witness != nil && s.getStoredIndex() < w.history.lastIndex
		})
	})
	w.runFor(10 * time.Millisecond)
}

func (p *process) CallWitness(
	address string, request *protocol.SyncWitnessRequest, complete func(*protocol.WitnessState, error),
) {
	w, isFinished := p.replica.world, false
	finish := func(state *protocol.WitnessState, err error) {
		if !isFinished {
			isFinished = true
			complete(state, err)
		}
	}
	p.post(witnessCallTimeout, func() { finish(nil, errWitnessTimeout) })
	if !p.replica.hasAddress() || w.drawEvent(w.network.lossRate) {
		return
	}
	w.schedule(linkLatency+w.drawPacketDelay(w.network.delayRate), func() {
		for _, s := range w.servers {
			if s.Address == address && s.witness != nil {
				state, err := s.handleSync(request)
				p.post(linkLatency+w.drawPacketDelay(w.network.delayRate), func() { finish(state, err) })
			}
		}
	})
}

// receiveHeartbeat is the heartbeat of a block server that looks for the leader.
func (p *process) receiveHeartbeat() {
	if w := p.replica.world; p.node.NeedsWitnesses() && w.drawEvent(0.2) {
		if s := pickValue(w, w.servers...); s.witness != nil {
			p.node.ObserveBlockServer(s.BlockServer)
		}
	}
}

// trustDisk returns the result of the operator's command.
func (r *replica) trustDisk(isForced bool) error {
	return r.runCommand(func(node *core.Engine, complete func(error)) { node.TrustDisk(isForced, complete) })
}

func (r *replica) runCommand(start func(node *core.Engine, complete func(error))) error {
	command := &request{}
	r.callNode(func(node *core.Engine) {
		start(node, func(err error) { r.world.completeRequest(command, "command", err) })
	})
	r.world.runUntil(livenessTimeout, "the command completes", func() bool { return command.isComplete })
	return command.err
}
