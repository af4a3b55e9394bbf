package mirror

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/access/accesstest"
	catalogserver "github.com/timbrel-animation/cowstore/internal/catalog/server"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
	"github.com/timbrel-animation/cowstore/internal/testutil/clienttest"
	"github.com/timbrel-animation/cowstore/internal/testutil/memorycluster"
)

const (
	showPath       = "/shows/comet"
	blockSize      = clienttest.BlockSize
	leafSize       = 64 * blockSize
	requestTimeout = 10 * time.Second
	epochInterval  = 5 * time.Second
	leaseTTL       = 30 * time.Second
	// runTimeout is far above the virtual time that any test needs to catch up.
	runTimeout = 10 * time.Minute
)

// site is one cluster, with a client that may write everywhere.
type site struct {
	*clienttest.Cluster
	t      *testing.T
	id     string
	client *clienttest.Client
	// mirrorUser has only the grant that the site's role needs.
	mirrorUser rpc.Peer
	digests    map[cowstore.Version]string
}

func newSite(t *testing.T, id string, level protocol.Grant_Level) *site {
	initial := settings.Default()
	initial.BlockSize, initial.EpochInterval, initial.LeaseTTL, initial.Retention = blockSize, epochInterval, leaseTTL, 0
	cluster := memorycluster.New(memorycluster.Options{
		Settings: initial, ConfigureCatalog: func(options *catalogserver.Options) { options.PollInterval = epochInterval },
	})
	cluster.AddServersWithPartitions(4)
	s := &site{Cluster: &clienttest.Cluster{Cluster: cluster}, t: t, id: id, digests: map[cowstore.Version]string{}}
	t.Cleanup(s.Close)
	s.client = s.Dial(t)
	var err error
	s.mirrorUser, err = accesstest.AddWriter(s.Leader.Database, "mirror")
	require.NoError(t, err)
	s.setGrant(protocol.Grant_NONE, "/")
	s.setGrant(level, showPath)
	return s
}

func (s *site) setGrant(level protocol.Grant_Level, path string) {
	require.NoError(s.t, accesstest.SetGrant(s.Leader.Database, s.mirrorUser.Name, level, path))
}

func (s *site) newAdminCatalog() *catalogclient.Client {
	return s.NewCatalogClient(s.NewCaller(rpc.Peer{Name: "admin", Role: rpc.RoleAdmin}), time.Minute)
}

func (s *site) changeSetting(assignment string) {
	_, err := catalogclient.Call(s.t.Context(), s.newAdminCatalog(), protocol.SetSettings,
		&protocol.SetSettingsRequest{Assignments: []string{assignment}, Force: true})
	require.NoError(s.t, err)
}

func (s *site) listAlerts() (names []string) {
	status, err := catalogclient.Call(s.t.Context(), s.newAdminCatalog(), protocol.GetStatus, &protocol.Empty{})
	require.NoError(s.t, err)
	for _, alert := range status.Alerts {
		names = append(names, alert.Name)
	}
	return names
}

func (s *site) update(build func(*cowstore.Transaction) error) {
	s.t.Helper()
	s.client.MustUpdate(build)
}

func (s *site) renameEntry(source, path string) {
	s.t.Helper()
	s.update(func(transaction *cowstore.Transaction) error { return transaction.Rename(source, path) })
}

func (s *site) copyFile(source, path string) {
	s.t.Helper()
	s.update(func(transaction *cowstore.Transaction) error { return transaction.Copy(source, path) })
}

func (s *site) removeEntry(path string) {
	s.t.Helper()
	s.update(func(transaction *cowstore.Transaction) error { return transaction.Remove(path, cowstore.Recursive()) })
}

func (s *site) patchFile(path string, offset int64, content []byte) {
	s.t.Helper()
	s.update(func(transaction *cowstore.Transaction) error {
		file, err := transaction.Edit(s.t.Context(), path)
		if err == nil {
			_, err = file.WriteAt(content, offset)
		}
		return err
	})
}

func (s *site) createSnapshot(directory, name string) {
	s.t.Helper()
	_, err := s.client.CreateSnapshot(s.t.Context(), directory, name, cowstore.SnapshotOptions{})
	require.NoError(s.t, err)
}

// treeState describes each entry of a tree, by path.
type treeState map[string]string

// describeTree returns nothing for an absent directory. A read of the past may show a later time of a directory.
func (s *site) describeTree(tree cowstore.Tree, directory string, includesDirectoryTimes bool) treeState {
	state, ctx := treeState{}, context.Background()
	var visit func(path string)
	visit = func(path string) {
		info, err := tree.Stat(ctx, path)
		if path == directory && errors.Is(err, fs.ErrNotExist) {
			return
		}
		require.NoError(s.t, err)
		state[path] = fmt.Sprintf("%s %v %s:%s %q %q", info.Type, info.Mode, formatID(info.UserID), formatID(info.GroupID),
			info.SymlinkTarget, info.ExtendedAttributes)
		if info.Type != cowstore.TypeDirectory || includesDirectoryTimes {
			state[path] += fmt.Sprint(" ", info.ModifiedTime.UnixNano())
		}
		switch info.Type {
		case cowstore.TypeFile:
			state[path] += " " + s.computeDigest(tree, info)
		case cowstore.TypeDirectory:
			for child, err := range tree.ReadDir(ctx, path) {
				require.NoError(s.t, err)
				visit(child.Path)
			}
		case cowstore.TypeSymlink:
		}
	}
	visit(directory)
	return state
}

func formatID(id *uint32) string {
	if id == nil {
		return "none"
	}
	return fmt.Sprint(*id)
}

func (s *site) computeDigest(tree cowstore.Tree, info cowstore.FileInfo) string {
	if s.digests[info.Version] == "" {
		reader, err := tree.Open(context.Background(), info.Path)
		require.NoError(s.t, err)
		defer reader.Close()
		hash := sha256.New()
		_, err = reader.WriteTo(hash)
		require.NoError(s.t, err, info.Path)
		s.digests[info.Version] = fmt.Sprintf("%d %x", info.Size, hash.Sum(nil)[:8])
	}
	return s.digests[info.Version]
}

// describeSnapshots returns the content of each snapshot that a command can select, by its path, name and time.
func (s *site) describeSnapshots() map[string]treeState {
	ctx, states := s.t.Context(), map[string]treeState{}
	for snapshot, err := range s.client.ListSnapshots(ctx, showPath) {
		require.NoError(s.t, err)
		if isPosition(snapshot.Name) {
			continue
		}
		view, err := s.client.OpenSnapshot(ctx, snapshot.Path, snapshot.Name)
		require.NoError(s.t, err)
		if opened, _ := view.Snapshot(); opened.ID == snapshot.ID {
			key := fmt.Sprint(snapshot.Path, "@", snapshot.Name, "@", snapshot.CreatedTime.UnixNano())
			states[key] = s.describeTree(view, snapshot.Path, false)
		}
		require.NoError(s.t, view.Close())
	}
	return states
}

func (s *site) listPositions() (names []string) {
	for snapshot, err := range s.client.ListSnapshots(s.t.Context(), showPath) {
		require.NoError(s.t, err)
		if isPosition(snapshot.Name) {
			names = append(names, snapshot.Name)
		}
	}
	return names
}

// faultyLink is a worker's connection to one site.
type faultyLink struct {
	next rpc.Caller
	// isCut loses the requests, and the responses of those that are running.
	isCut atomic.Bool
	delay time.Duration
	// wrapCommit, if set, runs around the delivery of each commit.
	wrapCommit func(deliver func())
}

func (l *faultyLink) Call(
	ctx context.Context, address string, method *rpc.Descriptor, body []byte, payload [][]byte,
) (message rpc.Message, err error) {
	errCut := errcode.NoResponse.Errorf("the test has cut the link")
	if sched.Sleep(ctx, sched.System, l.delay) != nil || l.isCut.Load() {
		return message, errCut
	}
	deliver := func() { message, err = l.next.Call(ctx, address, method, body, payload) }
	if method == protocol.Commit.Descriptor && l.wrapCommit != nil {
		l.wrapCommit(deliver)
	} else {
		deliver()
	}
	if sched.Sleep(ctx, sched.System, l.delay) != nil || l.isCut.Load() {
		return rpc.Message{}, errCut
	}
	return message, err
}

// fixture is two sites on the virtual clock.
type fixture struct {
	t                   *testing.T
	source, destination *site
	// operationLimit and partSize, unless they are 0, replace those of each worker.
	operationLimit int
	partSize       int64
	delay          time.Duration
	wrapCommit     func(deliver func())
}

func runWithSites(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, source: newSite(t, "a", protocol.Grant_READ), destination: newSite(t, "b", protocol.Grant_WRITE)}
		f.source.update(func(transaction *cowstore.Transaction) error { return transaction.Mkdir(showPath) })
		test(t, f)
	})
}

// worker is one process of a mirror.
type worker struct {
	*Mirror
	sourceLink, destinationLink *faultyLink
	cancel                      context.CancelFunc
	done                        chan error
}

func (s *site) openCluster(link *faultyLink, logger *slog.Logger) *Cluster {
	return NewCluster(ClusterOptions{
		ID: s.id, Scheduler: s.Scheduler, Caller: link, Catalog: s.NewCatalogClient(link, requestTimeout), Logger: logger,
		Timeout: requestTimeout,
	})
}

func (f *fixture) newWorker(options Options) *worker {
	w := &worker{
		sourceLink:      &faultyLink{next: f.source.NewCaller(f.source.mirrorUser)},
		destinationLink: &faultyLink{next: f.destination.NewCaller(f.destination.mirrorUser)},
		done:            make(chan error, 1),
	}
	w.destinationLink.delay, w.destinationLink.wrapCommit = f.delay, f.wrapCommit
	options.Path, options.Logger = showPath, slog.New(slog.NewTextHandler(f.t.Output(), nil))
	var err error
	w.Mirror, err = New(f.source.openCluster(w.sourceLink, options.Logger),
		f.destination.openCluster(w.destinationLink, options.Logger), options)
	require.NoError(f.t, err)
	w.operationLimit, w.partSize = cmp.Or(f.operationLimit, w.operationLimit), cmp.Or(f.partSize, w.partSize)
	w.taskSize = leafSize
	return w
}

func (w *worker) closeClusters() {
	w.source.Close()
	w.destination.Close()
}

func (f *fixture) startWorker(options Options) *worker {
	w := f.newWorker(options)
	var ctx context.Context
	ctx, w.cancel = context.WithCancel(f.t.Context())
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		err := w.Run(ctx)
		w.closeClusters()
		w.done <- err
	}()
	f.t.Cleanup(func() { <-finished })
	return w
}

// killProcess ends the worker without any further request, and returns the result of Run.
func (w *worker) killProcess() error {
	w.sourceLink.isCut.Store(true)
	w.destinationLink.isCut.Store(true)
	w.cancel()
	return <-w.done
}

// tryMirror runs a new worker until it has caught up.
func (f *fixture) tryMirror(options Options) (Statistics, error) {
	w := f.startWorker(options)
	defer time.AfterFunc(runTimeout, w.cancel).Stop()
	err := <-w.done
	return w.GetStatistics(), err
}

// runMirror is tryMirror that must make the sites equal. It returns the bytes sent.
func (f *fixture) runMirror() int64 {
	f.t.Helper()
	statistics, err := f.tryMirror(Options{})
	require.NoError(f.t, err)
	f.requireEqualSites()
	return statistics.SentBytes
}

func (f *fixture) getStatus() Status {
	f.t.Helper()
	w := f.newWorker(Options{})
	defer w.closeClusters()
	status, err := w.GetStatus(f.t.Context())
	require.NoError(f.t, err)
	return status
}

func (f *fixture) requireEqualSites() {
	f.t.Helper()
	source, destination := f.source, f.destination
	require.Equal(f.t, source.describeTree(source.client, showPath, true),
		destination.describeTree(destination.client, showPath, true))
	expected, actual := source.describeSnapshots(), destination.describeSnapshots()
	require.Equal(f.t, slices.Sorted(maps.Keys(expected)), slices.Sorted(maps.Keys(actual)))
	require.Equal(f.t, expected, actual)
}

// collectGarbage lets both sites purge what they may, and frees every unprotected block. Later comparisons read all
// content again.
func (f *fixture) collectGarbage() {
	time.Sleep(2*leaseTTL + 10*epochInterval)
	for _, s := range []*site{f.source, f.destination} {
		s.CollectGarbage(f.t)
		clear(s.digests)
	}
}

// reverseDirection makes the destination the source.
func (f *fixture) reverseDirection() {
	f.source, f.destination = f.destination, f.source
	f.source.setGrant(protocol.Grant_READ, showPath)
	f.destination.setGrant(protocol.Grant_WRITE, showPath)
}
