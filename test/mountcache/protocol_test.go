package mountcache_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// promptDelay bounds a commit that waits for no lease, and maxDelay any commit.
	promptDelay, maxDelay = 5 * time.Millisecond, 250 * time.Millisecond
	readInterval          = 3 * time.Millisecond
	forever               = time.Hour
	updateMarksID         = 226
)

// runScenario has one mount, which has read nothing yet, and a quiet tree.
func runScenario(t *testing.T, scenario func(*cluster, *mount)) {
	t.Helper()
	t.Parallel()
	for seed := range uint64(3) {
		runCluster(t, seed, 0, func(c *cluster) {
			c.commitOperations(newSymlink("/show/shot/scene"), newSymlink("/other/scene"))
			c.addProbes([]string{"/show/shot"}, "scene", "new")
			c.main.Sleep(quietDuration)
			m := c.startMount("mount", c.proxies[0], 0)
			scenario(c, m)
			c.main.Sleep(2 * maxDelay)
		})
	}
}

// runWarmScenario begins when the mount has the copies and a lease, and goes on reading.
func runWarmScenario(t *testing.T, scenario func(*cluster, *mount)) {
	t.Helper()
	runScenario(t, func(c *cluster, m *mount) {
		c.check(m.isCaching(), "the mount does not cache a quiet directory")
		m.startReading(readInterval)
		c.main.Sleep(30 * time.Millisecond)
		scenario(c, m)
	})
}

// delayMessages adds a delay for the messages that match.
func (c *cluster) delayMessages(delay time.Duration, matches func(message) bool) {
	earlier := c.getDelay
	c.getDelay = func(m message) time.Duration {
		if matches(m) {
			return delay
		}
		return earlier(m)
	}
}

func (c *cluster) delayNextMessage(delay time.Duration, matches func(message) bool) {
	isPending := true
	c.delayMessages(delay, func(m message) (isMatch bool) {
		if isMatch = isPending && matches(m); isMatch {
			isPending = false
		}
		return isMatch
	})
}

// isolateCaller delays the requests of a node and their responses for ever.
func (c *cluster) isolateCaller(name string) {
	c.delayMessages(forever, func(m message) bool { return m.caller == name })
}

func (c *cluster) blockPolls(name string) {
	c.delayMessages(forever, func(m message) bool { return m.caller == name && m.isRenewal(protocol.CacheRenewal_POLL) })
}

func (c *cluster) changeScene() time.Duration {
	return c.commitOperations(newSymlink("/show/shot/scene"))
}

func (c *cluster) checkDelay(delay, limit time.Duration) {
	c.check(delay <= limit, "the commit took %s, expected at most %s", delay, limit)
}

func TestEachKindOfChangeRevokesTheCopy(t *testing.T) {
	for name, operations := range map[string][]*protocol.Operation{
		"creation":             {newSymlink("/show/shot/new")},
		"removal":              {newRemoval("/show/shot/scene")},
		"entry attributes":     {newChmod("/show/shot/scene", 0o600)},
		"directory attributes": {newChmod("/show/shot", 0o700)},
		"directory swap":       {newRename("/show/shot", "/old"), newRename("/other", "/show/shot")},
		"ancestor rename":      {newRename("/show", "/archive")},
		"ancestor removal":     {newRemoval("/show")},
		"several directories":  {newSymlink("/other/new"), newRename("/other/scene", "/show/shot/new")},
	} {
		t.Run(name, func(t *testing.T) {
			runWarmScenario(t, func(c *cluster, _ *mount) { c.checkDelay(c.commitOperations(operations...), promptDelay) })
		})
	}
}

func TestChangedGrantsRevokeTheCopies(t *testing.T) {
	runWarmScenario(t, func(c *cluster, m *mount) {
		for _, path := range []string{"/show/shot/scene", "/show"} {
			c.check(c.setGrant(protocol.Grant_NONE, path) == nil, "the grant failed")
			c.main.Sleep(3 * time.Second)
		}
		c.check(c.setGrant(protocol.Grant_READ, "/show") == nil, "the grant failed")
		m.isReading = false
		c.main.Sleep(quietDuration)
		c.check(m.isCaching(), "the mount does not cache again")
	})
}

func TestChangesBesideAndBelowACopyMeetNoMark(t *testing.T) {
	runScenario(t, func(c *cluster, m *mount) {
		c.commitOperations(newMkdir("/show/shot/busy"))
		c.main.Sleep(quietDuration)
		c.commitOperations(newSymlink("/show/shot/busy/frame"), newSymlink("/show/notes"))
		c.check(m.isCaching(), "a busy parent or subdirectory keeps the mount from caching")
		for range 30 {
			c.commitOperations(newSymlink("/show/shot/busy/frame"), newSymlink("/show/notes"), newChmod("/show", 0o750))
			c.main.Sleep(100 * time.Millisecond)
			m.checkProbes()
		}
		c.check(c.leader.marks.GetStatistics().DeclineCount == 0, "a commit was declined")
	})
}

func TestPeriodicChangesAreRarelyDeclined(t *testing.T) {
	runScenario(t, func(c *cluster, m *mount) {
		m.startReading(200 * time.Millisecond)
		for range 100 {
			c.main.Sleep(3 * time.Second)
			c.changeScene()
		}
		count := c.leader.marks.GetStatistics().DeclineCount
		c.check(count > 0 && count <= 15, "%d of 100 commits were declined", count)
	})
}

func TestIdleMountSendsNothingAndDelaysNoCommit(t *testing.T) {
	runScenario(t, func(c *cluster, m *mount) {
		m.checkProbes()
		c.main.Sleep(time.Second)
		clear(c.requestCounts)
		c.main.Sleep(time.Minute)
		c.check(len(c.requestCounts) == 0, "requests while idle: %v", c.requestCounts)
		c.checkDelay(c.changeScene(), promptDelay)
		m.checkProbes()
	})
}

func TestClosedMountDelaysNoCommit(t *testing.T) {
	runScenario(t, func(c *cluster, m *mount) {
		m.checkProbes()
		m.runTask(m.cache.Close)
		m.Kill()
		c.checkDelay(c.changeScene(), promptDelay)
	})
}

func TestDeadMountDelaysCommitsOnce(t *testing.T) {
	runWarmScenario(t, func(c *cluster, m *mount) {
		neighbor := c.startMount("neighbor", m.proxy, 0)
		neighbor.startReading(readInterval)
		m.runTask(func() { _, _ = m.cache.LookUp(context.Background(), c.getInode("/other"), "scene") })
		m.Kill()
		c.checkDelay(c.changeScene()+c.commitOperations(newSymlink("/other/scene")), maxDelay)
		c.main.Sleep(3 * time.Second)
		neighbor.isReading = false
		c.check(neighbor.isCaching(), "the dead mount has cost its proxy the leases")
	})
}

func TestIsolatedNodeStopsAnswering(t *testing.T) {
	for _, name := range []string{"mount", "proxy-0"} {
		t.Run(name, func(t *testing.T) {
			runWarmScenario(t, func(c *cluster, _ *mount) {
				c.isolateCaller(name)
				c.checkDelay(c.changeScene(), maxDelay)
			})
		})
	}
}

// The mount goes on renewing, but never learns of an invalidation in time.
func TestSlowMountDelaysCommitsEveryTenSeconds(t *testing.T) {
	runScenario(t, func(c *cluster, m *mount) {
		const directoryCount = 60
		for index := range directoryCount {
			c.commitOperations(newMkdir(fmt.Sprintf("/shots/%d", index)))
		}
		c.main.Sleep(quietDuration)
		c.delayMessages(130*time.Millisecond, func(sent message) bool { return sent.caller == m.Name && sent.isResponse })
		m.startReading(20 * time.Millisecond)
		var delayedAt []time.Duration
		for index := range directoryCount {
			path := fmt.Sprintf("/shots/%d", index)
			m.runTask(func() { _, _ = m.cache.LookUp(context.Background(), c.getInode(path), "") })
			delay := c.commitOperations(newSymlink(path + "/scene"))
			if c.checkDelay(delay, maxDelay); delay > promptDelay {
				delayedAt = append(delayedAt, c.world.Now())
			}
			c.main.Sleep(500 * time.Millisecond)
		}
		c.check(len(delayedAt) > 1, "commits were delayed at %v, so the mount got no further lease", delayedAt)
		for index := 1; index < len(delayedAt); index++ {
			c.check(delayedAt[index]-delayedAt[index-1] >= 10*time.Second, "commits were delayed at %v", delayedAt)
		}
	})
}

func TestRenewalsDoNotProlongTheWaitForAMountThatNeverConfirms(t *testing.T) {
	runWarmScenario(t, func(c *cluster, m *mount) {
		c.delayMessages(0, func(sent message) bool {
			if renewal, ok := sent.body.(*protocol.CacheRenewal); ok && sent.caller == m.Name {
				renewal.ConfirmedSequence = 0
			}
			return false
		})
		c.main.Sleep(60 * time.Millisecond)
		c.checkDelay(c.changeScene(), maxDelay-50*time.Millisecond)
	})
}

func TestLeaseFollowsTheInvalidationsWithoutPolls(t *testing.T) {
	for _, name := range []string{"mount", "proxy-0"} {
		t.Run(name, func(t *testing.T) {
			runWarmScenario(t, func(c *cluster, _ *mount) {
				c.blockPolls(name)
				c.main.Sleep(maxDelay)
				c.checkDelay(c.changeScene(), maxDelay)
			})
		})
	}
}

// The grant is computed before the commit, and arrives after it.
func TestLateGrantCoversNoLaterCall(t *testing.T) {
	for _, name := range []string{"mount", "proxy-0"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *cluster, m *mount) {
				m.checkProbes()
				c.main.Sleep(time.Second)
				c.blockPolls(name)
				c.delayNextMessage(300*time.Millisecond, func(sent message) bool { return sent.caller == name && sent.isResponse })
				// Another mount causes the proxy's renewal.
				renewing := map[string]*mount{"mount": m, "proxy-0": c.startMount("neighbor", m.proxy, 0)}[name]
				renewing.Go(func() { renewing.checkProbe(c.history.probes[0]) })
				c.main.Sleep(promptDelay)
				c.changeScene()
				m.startReading(readInterval)
			})
		})
	}
}

func TestLeaseBeginsWithItsRequest(t *testing.T) {
	runScenario(t, func(c *cluster, m *mount) {
		m.checkProbes()
		c.main.Sleep(time.Second)
		c.delayNextMessage(300*time.Millisecond, func(sent message) bool { return sent.caller == m.Name && sent.isResponse })
		m.Go(func() { m.checkProbe(c.history.probes[0]) })
		c.main.Sleep(promptDelay)
		c.isolateCaller(m.Name)
		c.changeScene()
		c.main.Sleep(100 * time.Millisecond)
		m.startReading(readInterval)
	})
}

func TestConcurrentCommitsBothWait(t *testing.T) {
	runWarmScenario(t, func(c *cluster, m *mount) {
		c.isolateCaller(m.Name)
		c.main.Go(func() { c.changeScene() })
		c.main.Sleep(promptDelay)
		c.commitOperations(newSymlink("/show/shot/new"))
	})
}

// The confirmation of the first invalidation arrives when the second is outstanding.
func TestConfirmationCoversOnlyItsInvalidation(t *testing.T) {
	runWarmScenario(t, func(c *cluster, m *mount) {
		m.runTask(func() { _, _ = m.cache.LookUp(context.Background(), c.getInode("/other"), "scene") })
		c.delayMessages(20*time.Millisecond, func(sent message) bool { return sent.caller == m.Name && !sent.isResponse })
		c.main.Go(func() { c.commitOperations(newSymlink("/other/scene")) })
		c.main.Sleep(promptDelay)
		c.delayMessages(forever, func(sent message) bool { return sent.caller == m.Name && sent.isResponse })
		c.changeScene()
	})
}

func TestCommitOvertakesALoad(t *testing.T) {
	for _, delayed := range []message{
		{method: protocol.ReadDirectories.Name, isResponse: true},
		{method: protocol.SubscribeCache.Name},
		{method: protocol.SubscribeCache.Name, isResponse: true},
		{method: protocol.LoadDirectories.Name, isResponse: true},
	} {
		// The second read of the proxy follows its subscription.
		for skippedCount := range 2 {
			t.Run(fmt.Sprint(delayed.method, delayed.isResponse, skippedCount), func(t *testing.T) {
				runScenario(t, func(c *cluster, m *mount) {
					matchCount := 0
					// After this delay, the directory no longer counts as recently changed.
					c.delayNextMessage(1500*time.Millisecond, func(sent message) bool {
						if sent.method == delayed.method && sent.isResponse == delayed.isResponse {
							matchCount++
						}
						return matchCount > skippedCount
					})
					m.startReading(20 * time.Millisecond)
					// This keeps the lease, and so the polls, alive while the other calls wait.
					m.Go(func() {
						for ; m.isReading; m.Sleep(20 * time.Millisecond) {
							_, _ = m.cache.LookUp(context.Background(), 1<<40, "")
						}
					})
					c.main.Sleep(50 * time.Millisecond)
					c.changeScene()
					c.main.Sleep(2 * time.Second)
					c.changeScene()
				})
			})
		}
	}
}

func TestCommitOvertakesAMark(t *testing.T) {
	runScenario(t, func(c *cluster, m *mount) {
		c.delayNextMessage(100*time.Millisecond, isMarkUpdate)
		m.startReading(readInterval)
		c.main.Sleep(50 * time.Millisecond)
		c.changeScene()
	})
}

func isMarkUpdate(sent message) bool {
	command, isCommand := sent.body.([]byte)
	return isCommand && command[0] == updateMarksID
}

func TestSubscriptionDuringARevocationIsRefused(t *testing.T) {
	runWarmScenario(t, func(c *cluster, m *mount) {
		c.isolateCaller(m.Name)
		late := c.startMount("late", c.proxies[1], 0)
		c.world.Schedule(20*time.Millisecond, func() { late.startReading(readInterval) })
		c.changeScene()
	})
}

func TestClosedSessionIsAwaited(t *testing.T) {
	for name, closeSession := range map[string]func(*cluster, *mount){
		"dead proxy":  func(_ *cluster, m *mount) { m.proxy.Kill() },
		"reset proxy": func(_ *cluster, m *mount) { m.proxy.Go(m.proxy.hub.CloseSessions) },
	} {
		t.Run(name, func(t *testing.T) {
			runWarmScenario(t, func(c *cluster, m *mount) {
				c.isolateCaller(m.Name)
				closeSession(c, m)
				c.main.Sleep(promptDelay)
				c.checkDelay(c.changeScene(), maxDelay)
			})
		})
	}
}

func TestNewSessionBeginsWithoutCopies(t *testing.T) {
	for name, replaceSession := range map[string]func(*cluster, *mount){
		"other proxy": func(c *cluster, m *mount) { m.proxy = c.proxies[1] },
		"other leader": func(c *cluster, m *mount) {
			c.electLeader(c.replicas[1])
			m.proxy.leader = c.leader
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWarmScenario(t, func(c *cluster, m *mount) {
				replaceSession(c, m)
				c.main.Sleep(500 * time.Millisecond)
				c.changeScene()
				c.main.Sleep(3 * time.Second)
				c.changeScene()
				m.isReading = false
				c.main.Sleep(quietDuration)
				c.check(m.isCaching(), "the mount does not cache again")
			})
		})
	}
}

// The proxy stays with the previous leader, which has not noticed the election.
func TestSuccessorAwaitsEarlierLeases(t *testing.T) {
	runWarmScenario(t, func(c *cluster, _ *mount) {
		c.electLeader(c.replicas[1])
		c.main.Sleep(time.Millisecond)
		c.checkDelay(c.changeScene(), maxDelay)
	})
}

// The removal of a mark enters the log after its replica has lost and regained the leadership.
func TestRemovalFromAnEarlierTermIsVoid(t *testing.T) {
	runWarmScenario(t, func(c *cluster, m *mount) {
		c.delayNextMessage(12*time.Second, isMarkUpdate)
		_, err := c.tryCommit(newSymlink("/show/shot/scene"))
		c.check(err != nil, "the commit did not wait for the removal")
		c.electLeader(c.replicas[1])
		c.main.Sleep(time.Second)
		c.electLeader(c.replicas[0])
		c.main.Sleep(10 * time.Second)
		c.changeScene()
	})
}

func TestProxyBatchesRenewalsAndSharesSubscriptions(t *testing.T) {
	runScenario(t, func(c *cluster, first *mount) {
		const mountCount = 100
		first.checkProbes()
		clear(c.requestCounts)
		for index := range mountCount {
			m := c.startMount(fmt.Sprint("mount-", index), first.proxy, 0)
			c.world.Schedule(time.Duration(index)*time.Millisecond, func() { m.startReading(50 * time.Millisecond) })
		}
		c.main.Sleep(time.Second)
		counts := c.requestCounts
		c.check(counts[protocol.RenewProxyCache.Name] <= 110 && counts[protocol.RenewMountCache.Name] > 700 &&
			counts[protocol.ReadDirectories.Name] == mountCount && counts[protocol.SubscribeCache.Name] == 0 &&
			counts[appendMethod] == 0, "requests in one second: %v", counts)
	})
}

// The mount marks one of the commit's directories after the other.
func TestCommitToManyDirectoriesIsDeclinedOnce(t *testing.T) {
	runScenario(t, func(c *cluster, m *mount) {
		var operations []*protocol.Operation
		for index := range 100 {
			operations = append(operations, newSymlink(fmt.Sprintf("/shots/%d/scene", index)))
		}
		c.commitOperations(operations...)
		c.main.Sleep(quietDuration)
		c.delayMessages(5*time.Millisecond, func(sent message) bool { return sent.method == appendMethod })
		m.Go(func() {
			for index := range operations {
				_, _ = m.cache.LookUp(context.Background(), c.getInode(fmt.Sprint("/shots/", index)), "scene")
			}
		})
		c.main.Sleep(50 * time.Millisecond)
		c.commitOperations(operations...)
		count := c.leader.marks.GetStatistics().DeclineCount
		c.check(count == 1, "the commit was declined %d times", count)
	})
}

func TestUnusedMarksAreRemoved(t *testing.T) {
	for name, duration := range map[string]time.Duration{"expired": 31 * time.Minute, "inherited": 3 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(c *cluster, m *mount) {
				m.checkProbes()
				c.check(c.leader.marks.GetStatistics().MarkCount == 3, "%+v", c.leader.marks.GetStatistics())
				if name == "inherited" {
					c.electLeader(c.replicas[1])
					m.proxy.leader = c.leader
				}
				c.main.Sleep(duration)
				c.changeScene()
				statistics := c.leader.marks.GetStatistics()
				c.check(statistics.MarkCount == 0 && statistics.DeclineCount == 0, "%+v", statistics)
				m.checkProbes()
			})
		})
	}
}
