package mountcache_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// createEntries commits a symlink for each result of formatPath, and waits until their directories are quiet.
func (c *cluster) createEntries(count int, formatPath func(index int) string) {
	var operations []*protocol.Operation
	for index := range count {
		operations = append(operations, newSymlink(formatPath(index)))
	}
	for batch := range slices.Chunk(operations, 500) {
		c.commitOperations(batch...)
	}
	c.main.Sleep(quietDuration)
	clear(c.requestCounts)
}

// checkAnswer requires that the cache answers p as the catalog does. It runs in a task of the mount.
func (m *mount) checkAnswer(p probe) {
	answer, isAnswered := m.askCache(p)
	expected := m.cluster.askCatalog(p)
	m.cluster.check(isAnswered && answer == expected, "%v: answer=%q, expected %q", p, answer, expected)
}

// walkPath looks up each name of path, as the kernel does.
func (m *mount) walkPath(path string) {
	directory := "/"
	for name := range strings.SplitSeq(path[1:], "/") {
		m.checkAnswer(probe{m.cluster.getInode(directory), name})
		directory += "/" + name
	}
}

func (m *mount) listNames(directory uint64) (names []string) {
	for token := []byte{}; len(names) == 0 || len(token) > 0; {
		page, err := m.cache.ListPage(context.Background(), directory, token)
		if m.cluster.check(err == nil && len(page.Files) > 0, "listing from %q: %v", token, err); err != nil {
			return nil
		}
		for _, file := range page.Files {
			names = append(names, file.Path)
		}
		token = page.NextPageToken
	}
	return names
}

func (c *cluster) checkLoadCount(minimum, maximum int) {
	count := c.requestCounts[protocol.LoadDirectories.Name]
	c.check(minimum <= count && count <= maximum, "%d loads, expected %d to %d", count, minimum, maximum)
	clear(c.requestCounts)
}

func TestLargeDirectory(t *testing.T) {
	const entryCount = 10_000
	formatPath := func(index int) string { return fmt.Sprintf("/frames/%05d", 2*index) }
	// The small capacity holds a tenth of the entries.
	for capacity, isComplete := range map[int]bool{0: true, 200_000: false} {
		t.Run(fmt.Sprint(capacity), func(t *testing.T) {
			t.Parallel()
			runCluster(t, 1, 0, func(c *cluster) {
				c.createEntries(entryCount, formatPath)
				m, directory := c.startMount("mount", c.proxies[0], capacity), c.getInode("/frames")
				lookUpRandomNames := func(count int) {
					for range count {
						m.checkAnswer(probe{directory, fmt.Sprintf("%05d", c.world.Random.IntN(2*entryCount+100))})
					}
				}
				m.runTask(func() {
					lookUpRandomNames(40)
					c.checkLoadCount(20, 41)
					names := m.listNames(directory)
					c.check(len(names) == entryCount, "the listing has %d names", len(names))
					for index, name := range names {
						c.check(name == formatPath(index), "entry %d of the listing is %q", index, name)
					}
					clear(c.requestCounts)
					if lookUpRandomNames(200); isComplete {
						c.checkLoadCount(0, 0)
					} else {
						c.checkLoadCount(150, 400)
					}
				})
			})
		})
	}
}

func TestWalkOfAShotTakesFewLoads(t *testing.T) {
	const assetCount = 500
	formatPath := func(index int) string { return fmt.Sprintf("/assets/prop%d/publish/v001/tex/diffuse", index) }
	runCluster(t, 1, 0, func(c *cluster) {
		c.createEntries(assetCount, formatPath)
		m := c.startMount("mount", c.proxies[0], 0)
		m.runTask(func() {
			m.walkPath(formatPath(0))
			// The root, its large subdirectory, and the asset with all below it.
			c.checkLoadCount(3, 3)
			count := c.leader.marks.GetStatistics().MarkCount
			c.check(count <= 12, "one path has marked %d keys", count)
			for _, index := range c.world.Random.Perm(assetCount) {
				m.walkPath(formatPath(index))
			}
			c.checkLoadCount(1, 15)
		})
	})
}

func TestMarksAreBounded(t *testing.T) {
	const maxMarkCount = 64
	formatPath := func(index int) string { return fmt.Sprintf("/shots/%d/scene", index) }
	runCluster(t, 1, maxMarkCount, func(c *cluster) {
		c.createEntries(4*maxMarkCount, formatPath)
		m, shots := c.startMount("mount", c.proxies[0], 0), c.getInode("/shots")
		m.runTask(func() {
			for index := range 4 * maxMarkCount {
				m.askCache(probe{shots, fmt.Sprint(index)})
				statistics := c.leader.marks.GetStatistics()
				c.check(statistics.MarkCount <= maxMarkCount && statistics.SubscriptionCount <= maxMarkCount, "%+v", statistics)
				m.Sleep(50 * time.Millisecond)
			}
		})
		// The oldest marks make room for a directory that is in use.
		c.addProbes([]string{"/shots/0"}, "scene")
		c.main.Sleep(quietDuration)
		c.check(m.isCaching(), "the mount does not cache")
	})
}

func TestInvalidNamesAreLeftToTheCatalog(t *testing.T) {
	runScenario(t, func(c *cluster, m *mount) {
		m.runTask(func() {
			for _, name := range []string{strings.Repeat("n", 300), "\xff", "\x00"} {
				answer, isAnswered := m.askCache(probe{c.getInode("/show/shot"), name})
				c.check(!isAnswered, "the cache answered name=%q with %q", name, answer)
			}
			c.check(m.cluster.requestCounts[protocol.LoadDirectories.Name] <= 1, "%v", c.requestCounts)
		})
		c.check(m.isCaching(), "an invalid name has made its directory uncacheable")
	})
}
