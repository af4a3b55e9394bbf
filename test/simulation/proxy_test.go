package simulation

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/proxy"
	"github.com/timbrel-animation/cowstore/test/simulation/virtual"
)

const (
	proxyPrefix = "proxy-"
	// maxProxyCount includes the removed proxies.
	maxProxyCount = 6
	// These two are those of package node.
	registrationInterval   = 5 * time.Second
	membershipPollInterval = 500 * time.Millisecond
)

// proxyFaults are enabled together, in most seeds that have proxies.
var proxyFaults = []action[func(*fault) bool]{
	{"crash of a proxy", 4, func(f *fault) bool { return f.crashHosts(f.pickHosts(f.proxies, 1), f.drawOutage()) }},
	{"crash of all proxies", 2, func(f *fault) bool {
		return f.crashHosts(f.pickHosts(f.proxies, len(f.proxies)), f.drawOutage())
	}},
	{"crash of a proxy that has forwarded a write", 4, (*fault).crashForwardingProxy},
	{"crash of a catalog that has not answered a proxy", 2, (*fault).crashCatalogBeforeAnswer},
	{"pause of a proxy", 4, func(f *fault) bool { return f.pauseHost(f.proxies, 3*f.drawOutage()) }},
	{"partition of a proxy", 4, func(f *fault) bool {
		return len(f.proxies) > 0 && f.isolateProxies(pickRandom(f.Random, f.proxies...).name)
	}},
	{"partition of all proxies", 2, func(f *fault) bool { return f.isolateProxies(proxyPrefix) }},
	{"replaced proxy", 1, (*fault).replaceProxy},
}

// addProxies follows the finalization of an upgrade, because a proxy runs only at feature level 3.
func (s *simulation) addProxies() {
	for range s.initialProxyCount {
		s.addProxy()
	}
	// Data takes the proxies never, in parts of a block, or always.
	if size := pickRandom(s.Random, 1, blockSize/2, 0, 0); size > 0 && s.initialProxyCount > 0 {
		s.control.Go(func() {
			repeatCommand(s, protocol.SetSettings, &protocol.SetSettingsRequest{
				Assignments: []string{fmt.Sprintf("%s=%dB", settings.DirectTransferSizeName, size)},
			})
		})
	}
}

// followMembership lets a block server find the proxies. It starts only once there are any, because at feature level 2
// its polls would take most of a run's time.
func (s *simulation) followMembership(process *virtual.Process, catalog *catalogclient.Client) {
	for s.createdProxyCount == 0 {
		process.Sleep(10 * time.Minute)
	}
	catalog.FollowMembership(context.Background(), membershipPollInterval)
}

func (s *simulation) addProxy() {
	added := &host{simulation: s, name: formatProxyName(s.createdProxyCount)}
	rack := fmt.Sprintf("rack-%d", s.createdProxyCount%s.rackCount)
	added.boot = func() { added.startProxy(rack) }
	s.proxies, s.createdProxyCount = append(s.proxies, added), s.createdProxyCount+1
	added.startProcess()
}

func (h *host) startProxy(rack string) {
	process, identity := h.process, rpc.Peer{Name: h.name, Role: rpc.RoleServer, Kind: rpc.KindProxy}
	caller := h.network.NewCaller(process, identity)
	if h.hasSmallWindows {
		caller = smallWindowCaller{caller, map[string][]byte{}}
	}
	server := proxy.New(proxy.Options{
		Scheduler: process, Logger: h.newLogger(process), Identity: identity, Caller: caller,
		CatalogAddresses: catalogAddresses,
	})
	process.AfterExit = func() {
		queues := server.GetQueueStatistics()
		h.countEventIf(queues["read"].WaitTime+queues["write"].WaitTime > 0, eventProxyQueued)
		h.countEventIf(queues["read"].ShedCount+queues["write"].ShedCount > 0, eventProxyShed)
	}
	var mux rpc.Mux
	server.RegisterHandlers(&mux)
	mux.Wrap(h.newMethodFaultWrapper(h.name))
	h.network.Listen(process, &mux)
	process.Go(func() { server.Run(context.Background()) })
	process.Go(func() {
		for {
			_, err := catalogclient.Call(context.Background(), server.Catalog, protocol.RegisterProxy,
				&protocol.Proxy{Address: h.name, Rack: rack})
			h.logf("%s registers: error=%v", h.name, err)
			switch errcode.Classify(err) {
			case errcode.PermissionDenied, errcode.Conflict, errcode.InvalidArgument, errcode.UnsupportedVersion:
				if slices.Contains(h.proxies, h) {
					h.Failf("%s, which was not removed, must exit: %w", h.name, err)
				}
				process.Kill()
			}
			process.Sleep(max(registrationInterval, 4*h.pollInterval))
		}
	})
}

// smallWindowCaller reduces a proxy's windows to one credit, so that a few clients fill its queues.
type smallWindowCaller struct {
	rpc.Caller
	// grantedWindows has the last response of each replica, which answers a poll at once unless that is the request.
	grantedWindows map[string][]byte
}

func (c smallWindowCaller) Call(
	ctx context.Context, address string, method *rpc.Descriptor, body []byte, payload [][]byte,
) (rpc.Message, error) {
	if method != protocol.AwaitCredits.Descriptor {
		return c.Caller.Call(ctx, address, method, body, payload)
	}
	if len(body) > 0 {
		body = c.grantedWindows[address]
	}
	response, err := c.Caller.Call(ctx, address, method, body, payload)
	if err != nil {
		return response, err
	}
	c.grantedWindows[address] = response.Body
	windows := decodeMessage[protocol.CreditWindows](response.Body)
	windows.Sizes = slices.Repeat([]int64{1}, len(windows.Sizes))
	return rpc.Message{Body: mustSucceed(proto.Marshal(windows))}, nil
}

// formatProxyName includes a port, because a name is also an address, and the catalog validates those of proxies.
func formatProxyName(index int) string { return fmt.Sprint(proxyPrefix, index, ":1") }

func isProxy(name string) bool { return strings.HasPrefix(name, proxyPrefix) }

// crashForwardingProxy loses the answer to a commit that has taken effect (R7), or interrupts a put (R5).
func (f *fault) crashForwardingProxy() bool {
	method := pickRandom(f.Random, protocol.Commit.Descriptor, protocol.Merge.Descriptor, protocol.PutBlocks.Descriptor)
	f.cause = f.waitForRequest(method, 2*time.Hour)
	targets := f.pickHosts(f.proxies, 1)
	return len(targets) > 0 && targets[0].name == f.cause.Source && f.crashHosts(targets, f.drawOutage())
}

// crashCatalogBeforeAnswer leaves only a proxy knowing that a commit may have taken effect (R7).
func (f *fault) crashCatalogBeforeAnswer() bool {
	rule := &virtual.Rule{LossProbability: 1, Matches: func(packet virtual.Packet) bool {
		return packet.Method == protocol.Commit.Descriptor && packet.IsResponse && isProxy(packet.Destination)
	}}
	f.network.Rules = append(f.network.Rules, rule)
	f.waitForRequest(protocol.Commit.Descriptor, 2*time.Hour)
	f.network.Rules = removeElement(f.network.Rules, rule)
	catalogs := f.listCatalogHosts()
	return rule.HitCount > 0 && f.crashHosts(f.pickHosts(catalogs, len(catalogs)), f.DrawDuration(time.Minute, time.Hour))
}

// isolateProxies separates the proxies whose names have prefix from one kind of host or from all, perhaps one way.
func (f *fault) isolateProxies(prefix string) bool {
	leader := f.oracle.log.leaders[f.oracle.log.highestTerm]
	peerPrefix := pickRandom(f.Random, "", "catalog-", leader, "server-", "client-")
	losesInput, losesOutput := true, true
	if f.DrawBool(0.4) {
		losesInput = f.DrawBool(0.5)
		losesOutput = !losesInput
	}
	f.logf("isolate %s from %q: input=%t output=%t", prefix, peerPrefix, losesInput, losesOutput)
	return f.applyRule(2*f.drawOutage(), &virtual.Rule{LossProbability: 1, Matches: func(packet virtual.Packet) bool {
		return losesOutput && strings.HasPrefix(packet.Source, prefix) && strings.HasPrefix(packet.Destination, peerPrefix) ||
			losesInput && strings.HasPrefix(packet.Destination, prefix) && strings.HasPrefix(packet.Source, peerPrefix)
	}})
}

// replaceProxy adds a proxy and removes another, which runs on until it notices that.
func (f *fault) replaceProxy() bool {
	targets := f.pickHosts(f.proxies, 1)
	if len(targets) == 0 || f.createdProxyCount == maxProxyCount {
		return false
	}
	removed := targets[0]
	f.proxies = removeElement(f.proxies, removed)
	f.addProxy()
	for {
		_, err := catalogclient.Call(context.Background(), f.operator, protocol.RemoveProxy,
			&protocol.RemoveProxyRequest{Name: removed.name})
		if err == nil || errcode.Classify(err) == errcode.NotFound {
			return true
		} else if f.Now() > f.faultDeadline+time.Hour {
			f.Failf("remove %s: %w", removed.name, err)
		}
		f.control.Sleep(operatorInterval)
	}
}

// workstationCaller makes a client follow the membership, and gives it a saved list of proxies.
type workstationCaller struct {
	rpc.Caller
	simulation *simulation
}

// newWorkstationCaller makes only some clients follow the membership while there is no proxy, to save their polls.
func (s *simulation) newWorkstationCaller(process *virtual.Process) rpc.Caller {
	caller, _ := s.connectProcess(process, rpc.RoleAdmin)
	if s.createdProxyCount == 0 && s.DrawBool(0.75) {
		return caller
	}
	return workstationCaller{caller, s}
}

// LoadProxies returns none in half of the starts, and otherwise the first proxies, some of which may have been removed.
func (c workstationCaller) LoadProxies() (proxies []*protocol.Proxy) {
	s := c.simulation
	for index := range s.Random.IntN(2) * min(s.createdProxyCount, s.initialProxyCount) {
		name := formatProxyName(index)
		proxies = append(proxies, &protocol.Proxy{Name: name, Address: name, Up: true})
	}
	return proxies
}
