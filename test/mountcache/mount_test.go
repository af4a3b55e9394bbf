package mountcache_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/client/dircache"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/test/simulation/virtual"
)

// listingName is the name of the probe that lists its directory.
const listingName = "*"

// probe is a call whose answers are checked.
type probe struct {
	directory uint64
	name      string
}

// history has the catalog's answers to the probes after each log entry.
type history struct {
	probes []probe
	states []map[probe]string
}

// addProbes adds the attributes, the listing and each of names in the directories at paths.
func (c *cluster) addProbes(paths []string, names ...string) {
	for _, path := range paths {
		for _, name := range append([]string{"", listingName}, names...) {
			c.history.probes = append(c.history.probes, probe{c.getInode(path), name})
		}
	}
	c.recordState()
}

func (c *cluster) recordState() {
	answers := map[probe]string{}
	for _, p := range c.history.probes {
		answers[p] = c.askCatalog(p)
	}
	c.history.states = append(c.history.states, answers)
}

func (c *cluster) askCatalog(p probe) string {
	ctx := rpc.WithPeer(context.Background(), c.user)
	if p.name == listingName {
		return formatPage(c.direct.ListDirectory(ctx, &protocol.ListRequest{Path: limits.JoinInodePath(p.directory, "")}))
	}
	response, err := c.direct.Lookup(ctx, &protocol.LookupRequest{Path: limits.JoinInodePath(p.directory, p.name)})
	return formatEntry(response.GetFile(), err)
}

func formatEntry(file *protocol.FileInfo, err error) string {
	if err != nil {
		return errcode.Classify(err).Error()
	}
	return fmt.Sprintf("%s version=%d mode=%o modified=%d changed=%d",
		file.Path, file.Version, file.Mode, file.ModifiedTime, file.ChangedTime)
}

func formatPage(page *protocol.ListResponse, err error) (text string) {
	if err != nil {
		return errcode.Classify(err).Error()
	}
	for _, file := range page.Files {
		text += fmt.Sprintf("%s=%d ", file.Path, file.Version)
	}
	return text + string(page.NextPageToken)
}

// mount has a cache on a clock that is 15% slow.
type mount struct {
	*virtual.Process
	cluster *cluster
	cache   *dircache.Cache
	proxy   *proxy
	// answerCount counts the calls that the cache has answered, and missCount the others.
	answerCount, missCount int
	// isReading is cleared to end the tasks of startReading.
	isReading bool
}

func (c *cluster) startMount(name string, through *proxy, capacity int) *mount {
	m := &mount{Process: c.world.StartProcess(name), cluster: c, proxy: through}
	m.cache = dircache.New(dircache.Options{
		Scheduler: m, Capacity: capacity, Clock: func() time.Duration { return m.Now() / 100 * 85 },
		Read: func(ctx context.Context, request *protocol.ReadDirectoriesRequest) (*protocol.ReadDirectoriesResponse, error) {
			return callNode(ctx, c, m.Process, c.user, m.proxy.Name, protocol.LoadDirectories, request)
		},
		Renew: func(ctx context.Context, request *protocol.CacheRenewal) (*protocol.CacheGrant, error) {
			return callNode(ctx, c, m.Process, c.user, m.proxy.Name, protocol.RenewMountCache, request)
		},
	})
	return m
}

// askCache returns false if the mount would ask the catalog. It runs in a task of the mount.
func (m *mount) askCache(p probe) (answer string, isAnswered bool) {
	if p.name == listingName {
		page, err := m.cache.ListPage(context.Background(), p.directory, nil)
		return formatPage(page, err), err == nil
	}
	file, err := m.cache.LookUp(context.Background(), p.directory, p.name)
	m.cluster.check(err == nil || errors.Is(err, errcode.NotFound) || errors.Is(err, dircache.ErrUncached),
		"unexpected error: %v", err)
	return formatEntry(file, err), err == nil || errors.Is(err, errcode.NotFound)
}

// checkProbe requires an answer that the catalog would have given at some time during the call.
func (m *mount) checkProbe(p probe) {
	h := &m.cluster.history
	startIndex := len(h.states) - 1
	answer, isAnswered := m.askCache(p)
	if !isAnswered {
		m.missCount++
		return
	}
	m.answerCount++
	m.cluster.check(slices.ContainsFunc(h.states[startIndex:], func(s map[probe]string) bool { return s[p] == answer }),
		"stale read: %s answered %v with %q, expected %q", m.Name, p, answer, h.states[startIndex][p])
}

// startReading begins a call for each probe after each interval, until isReading is cleared.
func (m *mount) startReading(interval time.Duration) {
	m.isReading = true
	for _, p := range m.cluster.history.probes {
		m.Go(func() {
			for m.Sleep(m.cluster.world.DrawDuration(time.Microsecond, interval)); m.isReading; m.Sleep(interval) {
				m.checkProbe(p)
			}
		})
	}
}

// runTask runs task in the mount, and waits for it in the main process.
func (m *mount) runTask(task func()) {
	isDone := false
	m.Go(func() {
		task()
		isDone = true
	})
	for !isDone {
		m.cluster.main.Sleep(time.Millisecond)
	}
}

// checkProbes makes each call once.
func (m *mount) checkProbes() {
	m.runTask(func() {
		for _, p := range m.cluster.history.probes {
			m.checkProbe(p)
		}
	})
}

// isCaching reports whether the mount answers every probe without a load.
func (m *mount) isCaching() bool {
	m.checkProbes()
	missCount, loadCount := m.missCount, m.cluster.requestCounts[protocol.LoadDirectories.Name]
	m.checkProbes()
	return m.missCount == missCount && m.cluster.requestCounts[protocol.LoadDirectories.Name] == loadCount
}

// commitOperations ignores the result. It sends the attempt tryCount times, as after lost responses. It runs in a task
// of the mount.
func (m *mount) commitOperations(tryCount int, operations ...*protocol.Operation) {
	c := m.cluster
	request := c.newCommit(c.user, operations)
	_, _ = m.cache.SendCommit(request, func() (result *protocol.CommitResult, err error) {
		for range tryCount {
			result, err = callNode(context.Background(), c, m.Process, c.user, c.leader.Name, protocol.Commit, request)
		}
		return result, err
	})
}
