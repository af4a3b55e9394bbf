package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/store/storetest"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

const lastCopyPath = workDirectory + "/last-copy"

func TestBlockOnOfflineStoresIsLostOnlyOnceTheyAreReplaced(t *testing.T) {
	for _, level := range []feature.Level{feature.Level2, feature.Level3} {
		for _, isReplaced := range []bool{false, true} {
			t.Run(fmt.Sprintf("level=%d/is_replaced=%t", level, isReplaced), func(t *testing.T) {
				t.Parallel()
				s := newSimulation(*firstSeed, getLogOutput())
				s.initialLevel, s.foundingCatalogCount, s.faultDeadline = level, 1, 0
				_, err := s.runScenario(func() { s.runWithOfflineStores(isReplaced) })
				require.NoError(t, err)
			})
		}
	}
}

func (s *simulation) runWithOfflineStores(isReplaced bool) {
	s.startCluster(5)
	s.control.Sleep(settlingTime)
	s.clients[0].requireSuccess("commit", newCommitOperation(func(c *commit) error {
		return c.createFileWithEdits(lastCopyPath, []edit{{0, bytes.Repeat([]byte{1}, blockSize)}})
	}))
	key := slices.Collect(maps.Keys(s.oracle.storage.listReachableKeys()))[0]
	findStore := func(server *blockServer) int {
		return slices.IndexFunc(server.views, func(view *storeView) bool { return view.holdsBlock(key) })
	}
	// While the spare servers are down, the offline stores get no replacement.
	var holders, spareServers []*blockServer
	for _, server := range s.blockServers {
		if findStore(server) >= 0 {
			s.oracle.storage.beginDamage(server.name)
			holders = append(holders, server)
		} else {
			server.cutPower()
			spareServers = append(spareServers, server)
		}
	}
	s.control.Sleep(settlingTime)
	for _, server := range holders[1:] {
		for _, failed := range server.stores {
			server.process.Go(func() { failed.TakeOffline(syscall.EIO) })
		}
	}
	for damaged := holders[0]; damaged.scrubStores() && findStore(damaged) >= 0; {
		damaged.disks[findStore(damaged)].corruptSegments(s.Random)
	}
	s.requireReadResult(errcode.Unavailable)
	for _, server := range spareServers {
		server.startProcess()
	}
	s.requireReadResult(errcode.Unavailable)
	var expected error
	for _, server := range holders[1:] {
		if server.cutPower(); isReplaced {
			server.disks[findStore(server)], expected = newDisk(storetest.NewDisk()), errcode.Corrupt
		}
		server.startProcess()
	}
	s.requireReadResult(expected)
}

// requireReadResult lets the cluster map settle, and then has a new client read lastCopyPath.
func (s *simulation) requireReadResult(expected error) {
	s.control.Sleep(settlingTime)
	s.addClient().requireSuccess("read", func(o *operation) error {
		if err := o.readFile(lastCopyPath, 0); !errors.Is(err, expected) {
			s.Failf("the read returned error=%v, expected %v", err, expected)
		}
		return nil
	})
}
