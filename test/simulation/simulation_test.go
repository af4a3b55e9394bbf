package simulation

import (
	"context"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/test/simulation/virtual"
)

const (
	clientCount = 4
	blockSize   = block.MinSize
	// reclamationDeadline is promise 4.
	reclamationDeadline = 24 * time.Hour
)

// simulation is the run of one seed.
type simulation struct {
	*recorder
	network *virtual.Network
	// control runs the fault injector and the operator. No fault affects it.
	control  *virtual.Process
	operator *catalogclient.Client
	clock    *consensusClock
	oracle   *oracle

	catalogs     []*catalogHost
	blockServers []*blockServer
	clients      []*client
	triggers     []*trigger
	// proxies omits the removed ones, which createdProxyCount includes.
	proxies           []*host
	createdProxyCount int
	// temporaryClients exit after one operation. Only faults of the whole network affect them.
	temporaryClients []*client
	// The handler of failingMethod on failingNode returns an internal error.
	failingMethod *rpc.Descriptor
	failingNode   string
	// copyHistories has the blocks that lacked a copy at healthSampleTime.
	copyHistories    map[block.Key]copyHistory
	healthSampleTime time.Duration

	// One fault at a time damages the catalog's disks, and one changes its membership.
	isDamagingCatalog, isResizingCatalog bool
	// leavingCatalog names the replica that the operator is removing, if any.
	leavingCatalog string
	// mayNeedOverride means that the last damage to the catalog left no majority of its disks intact.
	mayNeedOverride bool
	// hasScheduledSnapshots means that a schedule may exist.
	hasScheduledSnapshots bool
	// overrideTime is when trust-disk last succeeded.
	overrideTime time.Duration

	// These options vary between seeds. A pollInterval of 0 selects the production timers, also for Raft.
	initialLevel                      feature.Level
	foundingCatalogCount, maxLogSize  int
	rejoinTimeout                     time.Duration
	pollInterval                      time.Duration
	maxShardVersions, maxBufferedKeys int
	rackCount, replicasPerStore       int
	hasSmallWindows                   bool
	initialProxyCount                 int
	// A small storeCapacity causes frequent compaction and rebalancing.
	storeCapacity int64
	// faultDeadline is the time at which the faults and the workload end.
	faultDeadline time.Duration
}

// getSettings returns the default settings with the smallest block size.
func getSettings() settings.Settings {
	result := settings.Default()
	result.BlockSize = blockSize
	return result
}

// runSeed runs one simulation. logOutput may be nil.
func runSeed(seed uint64, logOutput io.Writer) (*recorder, error) {
	s := newSimulation(seed, logOutput)
	s.hasSmallWindows = seed%3 == 0
	return s.runScenario(s.runPhases)
}

// newSimulation draws the options of a seed.
func newSimulation(seed uint64, logOutput io.Writer) *simulation {
	s := &simulation{recorder: newRecorder(seed, logOutput)}
	s.pollInterval = s.DrawDuration(90*time.Second, 4*time.Minute)
	s.maxShardVersions = pickRandom(s.Random, 3, 20, 1000)
	s.maxBufferedKeys = pickRandom(s.Random, 16, 4096)
	s.storeCapacity = pickRandom[int64](s.Random, 32<<20, 256<<20, 512<<20, 512<<20)
	s.replicasPerStore = pickRandom(s.Random, 4, 4, 8)
	s.rackCount = pickRandom(s.Random, 1, 3, 4)
	s.faultDeadline = s.DrawDuration(10*time.Hour, 26*time.Hour)
	s.initialLevel = pickRandom(s.Random, feature.Level2, feature.Level3, feature.Level3, feature.Level3)
	s.foundingCatalogCount = pickRandom(s.Random, 1, 3, 3, 3)
	s.maxLogSize = pickRandom(s.Random, 32<<10, 128<<10)
	s.rejoinTimeout = pickRandom(s.Random, 300*time.Millisecond, 3*time.Second)
	s.initialProxyCount = pickRandom(s.Random, 0, 1, 2, 2, 3)
	return s
}

func (s *simulation) runScenario(scenario func()) (*recorder, error) {
	s.network = virtual.NewNetwork(s.World, s.DrawDuration(time.Millisecond, 50*time.Millisecond), s.observeExchange)
	s.control = s.StartProcess("control")
	_, s.operator = s.connectProcess(s.control, rpc.RoleAdmin)
	s.oracle = newOracle(s.recorder, s.initialLevel)
	defer s.oracle.reference.machine.Close()
	s.clock = s.startConsensusClock()
	return s.recorder, s.Run(s.control, scenario)
}

func (s *simulation) runPhases() {
	s.startCluster(4)
	if s.initialLevel < feature.SupportedLevel {
		s.control.Go(func() {
			s.finalizeUpgrade()
			s.addProxies()
		})
	}
	sched.RunAll(context.Background(), s.control, s.runWorkload, s.injectFaults)
	s.checkRecovery(s.findDivergence)
	s.compareCatalogStates()
}

func (s *simulation) startCluster(minServerCount int) {
	for range s.foundingCatalogCount {
		s.addCatalog()
	}
	if s.initialLevel == feature.SupportedLevel {
		s.addProxies()
	}
	for range minServerCount + s.Random.IntN(3) {
		s.addBlockServer()
	}
	for range clientCount {
		s.addClient()
	}
	s.control.Go(func() {
		for {
			s.control.Sleep(protectionRefreshInterval)
			s.oracle.protection.refresh()
		}
	})
	s.control.Go(s.superviseCatalog)
	s.control.Go(s.superviseHealth)
}

func (s *simulation) observeExchange(exchange virtual.Exchange) {
	s.traceExchange(exchange)
	s.checkRequestRate(exchange.Packet)
	// The oracle and the triggers see a forwarded request at the node that executes it.
	if !isProxy(exchange.Destination) {
		s.oracle.observeExchange(exchange)
		s.fireTriggers(exchange)
	}
}

// sleepWithinFaultPhase makes process sleep for duration, but not past faultDeadline.
func (s *simulation) sleepWithinFaultPhase(process *virtual.Process, duration time.Duration) {
	process.Sleep(min(duration, s.faultDeadline-s.Now()))
}

// trigger waits for a request. Requests last milliseconds and a run lasts a day, so an action at a random time would
// almost never race with one.
type trigger struct {
	method *rpc.Descriptor
	fired  sched.Signal
	packet virtual.Packet
}

// waitForRequest returns the next request of method that a server executes, or the zero Packet after timeout.
func (s *simulation) waitForRequest(method *rpc.Descriptor, timeout time.Duration) virtual.Packet {
	added := &trigger{method: method, fired: sched.NewSignal()}
	s.triggers = append(s.triggers, added)
	s.control.Wait(context.Background(), added.fired, max(min(timeout, s.faultDeadline-s.Now()), 0))
	s.triggers = removeElement(s.triggers, added)
	return added.packet
}

func (s *simulation) fireTriggers(exchange virtual.Exchange) {
	for _, waiting := range s.triggers {
		if waiting.method == exchange.Method && exchange.Err == nil {
			waiting.packet = exchange.Packet
			s.control.Notify(waiting.fired)
		}
	}
}

func pickRandom[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func removeElement[T comparable](elements []T, removed T) []T {
	return slices.DeleteFunc(elements, func(element T) bool { return element == removed })
}

func countMatches[T any](elements []T, matches func(T) bool) int {
	return len(elements) - len(slices.DeleteFunc(slices.Clone(elements), matches))
}

// action is a named fault or operation, with its relative frequency.
type action[Function any] struct {
	name   string
	weight int
	run    Function
}

func pickAction[Function any](random *rand.Rand, actions []action[Function]) action[Function] {
	var picked action[Function]
	totalWeight := 0
	for _, candidate := range actions {
		if totalWeight += candidate.weight; random.IntN(totalWeight) < candidate.weight {
			picked = candidate
		}
	}
	return picked
}

// panicOnError is for steps that no injected fault can fail. The World reports the panic as the seed's failure.
func panicOnError(err error) {
	if err != nil {
		panic(err)
	}
}

func mustSucceed[T any](value T, err error) T {
	panicOnError(err)
	return value
}

func decodeMessage[Message any](encoded []byte) *Message {
	message := new(Message)
	panicOnError(proto.Unmarshal(encoded, any(message).(proto.Message)))
	return message
}
