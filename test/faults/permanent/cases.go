// Package permanent tests that a loaded cluster keeps publishing and reclaiming beside one node that half works for
// good, and that an alert names the node.
package permanent

import (
	"time"

	"github.com/timbrel-animation/cowstore/internal/cli/devcluster"
	"github.com/timbrel-animation/cowstore/test/faults/inject"
	"github.com/timbrel-animation/cowstore/test/faults/nemesis"
)

const (
	// lostMessageSize lets handshakes and heartbeats pass.
	lostMessageSize = 4096
	slowSyncDelay   = 500 * time.Millisecond
	flapPeriod      = 4 * time.Second
)

// Case is one fault of one kind of node.
type Case struct {
	Name   string
	target nemesis.Target
	// buildFault receives the names of the processes with the given roles.
	buildFault func(listNames func(roles ...string) []string) inject.Process
}

// ListCases returns every case.
func ListCases() (cases []Case) {
	type nameLister = func(roles ...string) []string
	for _, target := range nemesis.ListTargets() {
		addCase := func(name string, buildFault func(nameLister) inject.Process) {
			cases = append(cases, Case{string(target) + "-" + name, target, buildFault})
		}
		addCondition := func(name string, fault inject.Process) {
			addCase(name, func(nameLister) inject.Process { return fault })
		}
		addPartition := func(name string, period time.Duration, roles ...string) {
			addCase(name, func(listNames nameLister) inject.Process {
				peers := listNames(roles...)
				return inject.Process{BlockedSources: peers, BlockedDestinations: peers, FlapPeriod: period}
			})
		}
		addCase("cannot-send", func(list nameLister) inject.Process { return inject.Process{BlockedDestinations: list()} })
		addCase("cannot-receive", func(list nameLister) inject.Process { return inject.Process{BlockedSources: list()} })
		addPartition("without-clients", 0, nemesis.RoleRecorder)
		addPartition("without-block-servers", 0, devcluster.RoleBlockServer)
		addPartition("without-catalogs", 0, devcluster.RoleCatalog)
		addPartition("flapping", flapPeriod)
		addCondition("loses-large-messages", inject.Process{MaxMessageSize: lostMessageSize})
		addCondition("refuses-handshakes", inject.Process{RefusesHandshakes: true})
		addCondition("slow-disk", inject.Process{SyncDelay: slowSyncDelay})
		for _, method := range failingMethods[target] {
			addCondition("fails-"+method, inject.Process{FailingMethod: method})
		}
	}
	return cases
}

var failingMethods = map[nemesis.Target][]string{
	nemesis.TargetLeader:      {"Commit", "Lookup", "PollGC"},
	nemesis.TargetFollower:    {"Lookup", "FoldPatches"},
	nemesis.TargetBlockServer: {"PutBlocks", "GetBlock", "DeliverChunk"},
}
