package mountcache_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

var seedCount = flag.Int("seeds", 24, "number of random schedules")

const (
	episodeCount    = 6
	episodeDuration = 900 * time.Millisecond
)

// Each episode has reading mounts, and a few commits and faults at random times.
func TestRandomSchedules(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &schedule{}
			// Every third schedule exceeds the limit on marks.
			runCluster(t, seed, []int{0, 0, 8}[seed%3], s.run)
			answerCount := 0
			for _, m := range s.mounts {
				answerCount += m.answerCount
			}
			require.Positive(t, answerCount)
		})
	}
}

type schedule struct {
	*cluster
	mounts      []*mount
	directories []uint64
}

func (s *schedule) run(c *cluster) {
	s.cluster = c
	paths := []string{"/", "/a", "/a/b", "/a/b/c", "/x"}
	c.commitOperations(newSymlink("/a/b/c/f"), newSymlink("/a/f"), newMkdir("/x"))
	c.addProbes(paths, "f", "b")
	for _, path := range paths {
		s.directories = append(s.directories, c.getInode(path))
	}
	for index, capacity := range []int{0, 0, 3000} {
		s.mounts = append(s.mounts, c.startMount(fmt.Sprint("mount-", index), c.proxies[index/2], capacity))
	}
	for range episodeCount {
		c.main.Sleep(quietDuration)
		s.runEpisode()
	}
}

func (s *schedule) drawIndex(count int) int { return s.world.Random.IntN(count) }

func (s *schedule) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(s.world.Random.Int64N(int64(limit)))
}

func (s *schedule) runEpisode() {
	delayProbability := []float64{0, 0.05, 0.3}[s.drawIndex(3)]
	s.getDelay = func(message) time.Duration {
		if s.world.DrawBool(delayProbability) {
			return s.world.DrawDuration(time.Millisecond, 400*time.Millisecond)
		}
		return 0
	}
	for _, m := range s.mounts {
		s.world.Schedule(s.drawDelay(episodeDuration/3), func() { m.startReading(40 * time.Millisecond) })
	}
	events := []func(){s.changeState, s.changeState, s.injectFault, s.injectFault}
	for range 2 {
		events = append(events, []func(){s.changeState, s.writeFromMount}[s.drawIndex(2)])
	}
	for _, event := range events {
		s.main.Go(func() {
			s.main.Sleep(s.drawDelay(episodeDuration * 2 / 3))
			event()
		})
	}
	s.main.Sleep(episodeDuration)
	for _, m := range s.mounts {
		m.isReading = false
	}
}

func (s *schedule) drawPath(name string) string {
	return limits.JoinInodePath(s.directories[s.drawIndex(len(s.directories))], name)
}

// changeState ignores errors: many of the drawn commits are invalid, or meet a fault.
func (s *schedule) changeState() {
	if s.world.DrawBool(0.1) {
		_ = s.setGrant(protocol.Grant_Level(s.drawIndex(3)), []string{"/a", "/a/b", "/a/f", "/x"}[s.drawIndex(4)])
		return
	}
	_, _ = s.tryCommit(s.drawOperations()...)
}

// writeFromMount has a mount commit often enough to own directories.
func (s *schedule) writeFromMount() {
	m, path := s.mounts[s.drawIndex(len(s.mounts))], s.drawPath("f")
	m.Go(func() {
		for range 10 {
			operations := []*protocol.Operation{newSymlink(path)}
			if s.world.DrawBool(0.3) {
				operations = s.drawOperations()
			}
			m.commitOperations(1+s.drawIndex(12)/11, operations...)
			m.Sleep(s.drawDelay(60 * time.Millisecond))
		}
	})
}

func (s *schedule) drawOperations() (operations []*protocol.Operation) {
	for range 1 + s.drawIndex(3)/2 {
		movable := limits.JoinInodePath(s.directories[2], "")
		operations = append(operations, []*protocol.Operation{
			newSymlink(s.drawPath("f")), newSymlink(s.drawPath("f")), newRemoval(s.drawPath("f")),
			newChmod(s.drawPath(""), uint32(s.drawIndex(0o1000))), newRename(movable, s.drawPath("b")),
			newRename(s.drawPath("f"), s.drawPath("f")), newRemoval("/a"), newRestore("/a"), newRestore("/a"),
		}[s.drawIndex(9)])
	}
	return operations
}

func (s *schedule) injectFault() {
	m, proxyIndex, duration := s.mounts[s.drawIndex(len(s.mounts))], s.drawIndex(2), s.drawDelay(500*time.Millisecond)
	switch p := s.proxies[proxyIndex]; s.drawIndex(7) {
	case 0:
		m.SetPaused(true)
		s.main.Sleep(duration)
		m.SetPaused(false)
	case 1:
		p.SetPaused(true)
		s.main.Sleep(duration)
		p.SetPaused(false)
	case 2:
		p.Kill()
		s.proxies[proxyIndex] = s.startProxy(p.Name)
	case 3:
		m.proxy = p
	case 4:
		p.Go(p.hub.CloseSessions)
	case 5:
		// The previous leader and the proxies learn of the election late.
		previous := s.leader
		stepDown := previous.stepDown
		s.electLeader(s.replicas[s.drawIndex(2)])
		s.main.Sleep(duration)
		stepDown()
		for _, p := range s.proxies {
			p.leader = s.leader
		}
	}
}
