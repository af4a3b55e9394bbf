package mountcache_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

func (m *mount) changeScene() {
	m.runTask(func() { m.commitOperations(1, newSymlink("/show/shot/scene")) })
}

// ownShot makes the mount commit in /show/shot until it has an owned copy.
func (m *mount) ownShot() {
	m.checkProbes()
	m.changeScene()
	m.checkProbes()
	m.checkProbes()
}

// runOwnerScenario begins when the mount has an owned copy.
func runOwnerScenario(t *testing.T, scenario func(*cluster, *mount)) {
	t.Helper()
	runScenario(t, func(c *cluster, m *mount) {
		m.ownShot()
		c.check(m.isCaching(), "the mount has no copy of the directory in which it commits")
		scenario(c, m)
	})
}

func isCommit(sent message) bool { return sent.method == protocol.Commit.Name }

func TestOwnCommitsKeepTheCopy(t *testing.T) {
	runOwnerScenario(t, func(c *cluster, m *mount) {
		clear(c.requestCounts)
		missCount := m.missCount
		operations := []*protocol.Operation{
			newSymlink("/show/shot/new"), newChmod("/show/shot/new", 0o600), newRemoval("/show/shot/scene"),
			newRename("/show/shot/new", "/show/shot/scene"), newChmod("/show/shot", 0o700), newMkdir("/show/shot/sub"),
			newRename("/show/shot/scene", "/other/moved"), newRemoval("/show/shot/absent"), newRemoval("/show/shot/sub"),
		}
		for _, operation := range operations {
			m.runTask(func() { m.commitOperations(1, operation) })
			m.checkProbes()
		}
		c.check(m.missCount == missCount && c.requestCounts[appendMethod] == len(operations) &&
			c.requestCounts[protocol.LoadDirectories.Name] == 0, "%d misses, and %v", m.missCount-missCount, c.requestCounts)
	})
}

func TestOwnedCopyFollowsOtherChanges(t *testing.T) {
	var largeCommit []*protocol.Operation
	for index := range 100 {
		largeCommit = append(largeCommit, newSymlink(fmt.Sprint("/show/shot/", index)))
	}
	for name, change := range map[string]func(*cluster, *mount){
		"another client": func(c *cluster, _ *mount) { c.changeScene() },
		"own rename": func(_ *cluster, m *mount) {
			m.runTask(func() { m.commitOperations(1, newRename("/show/shot", "/show/old")) })
		},
		"own removal":  func(_ *cluster, m *mount) { m.runTask(func() { m.commitOperations(1, newRemoval("/show/shot")) }) },
		"large commit": func(_ *cluster, m *mount) { m.runTask(func() { m.commitOperations(1, largeCommit...) }) },
		"lost response": func(_ *cluster, m *mount) {
			m.runTask(func() { m.commitOperations(2, newSymlink("/show/shot/new")) })
		},
		"late response": func(c *cluster, m *mount) {
			c.delayNextMessage(100*time.Millisecond, func(sent message) bool { return isCommit(sent) && sent.isResponse })
			for range 2 {
				m.Go(func() { m.commitOperations(1, newSymlink("/show/shot/scene")) })
				c.main.Sleep(promptDelay)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOwnerScenario(t, func(c *cluster, m *mount) {
				m.startReading(readInterval)
				change(c, m)
			})
		})
	}
}

// The commit times out, the mount loads the directory again, and only then is the commit applied.
func TestCommitWithAnUnknownOutcomeIsAppliedLate(t *testing.T) {
	runOwnerScenario(t, func(c *cluster, m *mount) {
		c.delayNextMessage(requestTimeout+8*time.Second, func(sent message) bool { return sent.method == appendMethod })
		m.runTask(func() { m.commitOperations(1, newSymlink("/show/shot/new")) })
		m.startReading(20 * time.Millisecond)
		m.runTask(func() {
			for range 100 {
				m.commitOperations(1, newSymlink("/show/shot/scene"))
				m.Sleep(100 * time.Millisecond)
			}
		})
	})
}

func TestOwnCommitOvertakesALoad(t *testing.T) {
	runScenario(t, func(c *cluster, m *mount) {
		m.checkProbes()
		m.changeScene()
		c.delayNextMessage(50*time.Millisecond, func(sent message) bool {
			return sent.method == protocol.LoadDirectories.Name && sent.isResponse
		})
		m.startReading(readInterval)
		c.main.Sleep(25 * time.Millisecond)
		m.runTask(func() { m.commitOperations(1, newSymlink("/show/shot/new")) })
	})
}

func TestTwoMountsWriteOneDirectory(t *testing.T) {
	for proxyIndex := range 2 {
		t.Run(fmt.Sprint("proxy-", proxyIndex), func(t *testing.T) {
			runScenario(t, func(c *cluster, first *mount) {
				second := c.startMount("second", c.proxies[proxyIndex], 0)
				mounts := []*mount{first, second}
				for _, m := range mounts {
					m.checkProbes()
				}
				// Both qualify as writers before either loads the directory.
				for _, m := range mounts {
					m.changeScene()
				}
				for _, m := range mounts {
					m.startReading(readInterval)
					c.main.Sleep(20 * time.Millisecond)
				}
				for _, m := range mounts {
					m.runTask(func() { m.commitOperations(1, newSymlink("/show/shot/new")) })
					c.main.Sleep(20 * time.Millisecond)
				}
			})
		})
	}
}
