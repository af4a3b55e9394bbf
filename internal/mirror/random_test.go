package mirror

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed of the randomized tests")
	seedCount = flag.Uint64("seed-count", 8, "number of their seeds")
)

// outsidePath is a directory of the source for which the mirror has no grant.
const outsidePath = "/archive"

// randomWriter makes arbitrary commits at the source. Those that the catalog refuses have no effect.
type randomWriter struct {
	*site
	random *rand.Rand
	// existing has the paths below showPath and outsidePath.
	existing      []string
	snapshotCount int
}

func (w *randomWriter) pickExisting() string {
	if len(w.existing) == 0 {
		return w.pickNew()
	}
	return w.existing[w.random.IntN(len(w.existing))]
}

// pickNew draws from few names, so that paths are often reused. "a b" sorts between "a" and "a/b".
func (w *randomWriter) pickNew() string {
	result, names := showPath, []string{"a", "a b", "b", "c"}
	if w.random.IntN(8) == 0 {
		result = outsidePath
	}
	for range 1 + w.random.IntN(3) {
		result = path.Join(result, names[w.random.IntN(len(names))])
	}
	return result
}

func (w *randomWriter) drawContent(maxLength int) []byte {
	content := make([]byte, w.random.IntN(maxLength+1))
	for index := range content {
		content[index] = byte(w.random.Uint32())
	}
	if start := w.random.IntN(len(content) + 1); w.random.IntN(3) == 0 {
		clear(content[start : start+w.random.IntN(len(content)-start+1)])
	}
	return content
}

func (w *randomWriter) drawAttribute() cowstore.OperationOption {
	id, name := new(w.random.Uint32N(3)), fmt.Sprint("user.", w.random.IntN(2))
	return [...]cowstore.OperationOption{
		cowstore.WithMode(fs.FileMode(w.random.Uint32N(0o1000))),
		cowstore.WithModifiedTime(time.Unix(w.random.Int64N(9), 0)),
		cowstore.WithOwnership(cowstore.Ownership{UserID: id}), cowstore.WithOwnership(cowstore.Ownership{GroupID: id}),
		cowstore.WithExtendedAttribute(name, w.drawContent(4)), cowstore.WithoutExtendedAttribute(name), {},
	}[w.random.IntN(7)]
}

// changeContent writes near the start, or far enough for a tree of two or three levels.
func (w *randomWriter) changeContent(file *cowstore.File) error {
	for range 1 + w.random.IntN(3) {
		offset := w.random.Int64N([...]int64{1, 3 * blockSize, 3 * blockSize, 140 * blockSize}[w.random.IntN(4)])
		if w.random.IntN(150) == 0 {
			offset += 64 * 64 * blockSize
		}
		if w.random.IntN(6) == 0 {
			return file.Truncate(offset)
		}
		content := w.drawContent([...]int{50, blockSize, 3 * blockSize}[w.random.IntN(3)])
		if _, err := file.WriteAt(content, offset); err != nil {
			return err
		}
	}
	return nil
}

func (w *randomWriter) addOperation(ctx context.Context, transaction *cowstore.Transaction) error {
	var file *cowstore.File
	var err error
	switch choice := w.random.IntN(20); {
	case choice < 3:
		file, err = transaction.Create(ctx, w.pickNew(), cowstore.Force(), w.drawAttribute())
	case choice < 7:
		file, err = transaction.Edit(ctx, w.pickExisting())
	case choice < 9:
		file, err = transaction.Clone(ctx, w.pickExisting(), w.pickNew(), cowstore.Force())
	case choice < 10:
		return transaction.Copy(w.pickExisting(), w.pickNew(), cowstore.Force())
	case choice < 14:
		return transaction.Rename(w.pickExisting(), w.pickNew(), cowstore.Force())
	case choice < 15:
		return transaction.Remove(w.pickExisting(), cowstore.Recursive())
	case choice < 16:
		return transaction.Restore(w.pickNew(), cowstore.Recursive())
	case choice < 17:
		return transaction.Mkdir(w.pickNew(), w.drawAttribute())
	case choice < 18:
		return transaction.Symlink(w.pickNew(), w.pickNew(), cowstore.Force(), w.drawAttribute())
	default:
		changed := path.Join(w.pickExisting(), [...]string{"", ".."}[w.random.IntN(2)])
		return transaction.SetAttributes(changed, w.drawAttribute())
	}
	if err != nil {
		return err
	}
	return w.changeContent(file)
}

func (w *randomWriter) pickSnapshot(ctx context.Context) (picked cowstore.Snapshot) {
	count := 0
	for snapshot, err := range w.client.ListSnapshots(ctx, showPath) {
		if err == nil && !isPosition(snapshot.Name) {
			if count++; w.random.IntN(count) == 0 {
				picked = snapshot
			}
		}
	}
	return picked
}

// commitChange makes at most one commit.
func (w *randomWriter) commitChange() {
	ctx := w.t.Context()
	switch choice := w.random.IntN(40); {
	case choice < 2:
		_, _ = w.client.CloneDirectory(ctx, path.Dir(w.pickExisting()), w.pickNew())
	case choice < 5:
		// The mirror may read a snapshot only if it was taken within its grant.
		if directory := path.Dir(w.pickExisting()); strings.HasPrefix(directory, showPath) {
			w.snapshotCount++
			_, _ = w.client.CreateSnapshot(ctx, directory, fmt.Sprint("s", w.snapshotCount), cowstore.SnapshotOptions{})
		}
	case choice < 6:
		snapshot := w.pickSnapshot(ctx)
		_ = w.client.RemoveSnapshot(ctx, snapshot.Path, snapshot.Name)
	case choice < 7:
		snapshot := w.pickSnapshot(ctx)
		if view, err := w.client.OpenSnapshot(ctx, snapshot.Path, snapshot.Name); err == nil {
			_, _ = view.Restore(ctx, snapshot.Path, cowstore.Recursive())
			require.NoError(w.t, view.Close())
		}
	default:
		_, _ = w.client.Update(ctx, func(transaction *cowstore.Transaction) (err error) {
			for range 1 + w.random.IntN(2)*w.random.IntN(4) {
				err = errors.Join(err, w.addOperation(ctx, transaction))
			}
			return err
		})
	}
}

// recordState returns the show, and updates existing.
func (w *randomWriter) recordState() treeState {
	state := w.describeTree(w.client, showPath, false)
	w.existing = slices.Concat(slices.Sorted(maps.Keys(state))[1:], w.listOutside(outsidePath))
	return state
}

func (w *randomWriter) listOutside(directory string) (paths []string) {
	for entry, err := range w.client.ReadDir(w.t.Context(), directory) {
		if err == nil {
			paths = append(append(paths, entry.Path), w.listOutside(entry.Path)...)
		}
	}
	return paths
}

// TestRandomFaultsLeaveARevisionOfTheSource records the source after each of its commits, and the destination after
// each commit of up to three workers, which are killed and cut off. Both catalogs and their block servers restart, and
// logs, views and snapshots expire. The destination's states must be a subsequence of the source's.
func TestRandomFaultsLeaveARevisionOfTheSource(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runWithSites(t, func(t *testing.T, f *fixture) { runRandomHistory(t, f, seed) })
		})
	}
}

func runRandomHistory(t *testing.T, f *fixture, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	f.delay = 40 * time.Millisecond
	if seed%2 == 1 {
		f.source.changeSetting("retention=1m")
	}
	if seed%4 >= 2 {
		f.operationLimit = 12
	}
	if seed%3 > 0 {
		f.partSize = leafSize
	}
	if seed%8 >= 4 {
		f.source.setGrant(protocol.Grant_READ, "/")
	}
	// isExclusive keeps faults and other commits out of a reading of the destination.
	isExclusive := make(chan struct{}, 1)
	runExclusively := func(run func()) {
		isExclusive <- struct{}{}
		defer func() { <-isExclusive }()
		run()
	}
	var shown []treeState
	f.wrapCommit = func(deliver func()) {
		runExclusively(func() {
			deliver()
			shown = append(shown, f.destination.describeTree(f.destination.client, showPath, false))
		})
	}
	writer := &randomWriter{site: f.source, random: random}
	history := []treeState{{}, writer.recordState()}
	options := Options{Follows: true, Hold: time.Minute}
	var workers []*worker
	killWorker := func(index int) {
		require.ErrorIs(t, workers[index].killProcess(), context.Canceled)
		workers = slices.Delete(workers, index, index+1)
	}
	for round := range 60 {
		for range random.IntN(10) {
			writer.commitChange()
			history = append(history, writer.recordState())
			time.Sleep(time.Duration(random.IntN(2)*random.IntN(400)) * time.Millisecond)
		}
		time.Sleep(time.Duration(random.IntN(3000)) * time.Millisecond)
		faulty := [...]*site{f.source, f.destination}[random.IntN(2)]
		switch choice := random.IntN(20); {
		case round < 3:
		case len(workers) == 0 || choice < 4 && len(workers) < 3:
			workers = append(workers, f.startWorker(options))
		case choice < 7:
			killWorker(random.IntN(len(workers)))
		case choice < 11:
			cut := workers[random.IntN(len(workers))]
			link := [...]*faultyLink{cut.sourceLink, cut.destinationLink}[random.IntN(2)]
			link.isCut.Store(true)
			timer := time.AfterFunc(time.Duration(random.IntN(15000))*time.Millisecond, func() { link.isCut.Store(false) })
			t.Cleanup(func() { timer.Stop() })
		case choice < 13:
			runExclusively(func() { restartSite(faulty, time.Duration(random.IntN(12000))*time.Millisecond) })
		case choice < 14:
			for len(workers) > 0 {
				killWorker(0)
			}
			writer.commitChange()
			history = append(history, writer.recordState())
			time.Sleep(time.Duration(random.IntN(200)) * time.Second)
			faulty.CollectGarbage(t)
		}
	}
	for len(workers) > 0 {
		killWorker(0)
	}
	f.runMirror()
	f.collectGarbage()
	f.requireEqualSites()
	position, distinctCount := 0, 0
	for index, state := range shown {
		distance := slices.IndexFunc(history[position:], func(past treeState) bool { return maps.Equal(past, state) })
		require.GreaterOrEqual(t, distance, 0, "after commit %d, the destination shows no later revision: %v", index, state)
		position, distinctCount = position+distance, distinctCount+min(distance, 1)
	}
	require.GreaterOrEqual(t, distinctCount, 5, "the workers have published too few revisions for a meaningful test")
}

// restartSite replaces the servers of s, which keep only their stored state.
func restartSite(s *site, downtime time.Duration) {
	s.StopLeader()
	for _, server := range s.Servers {
		server.Stop()
	}
	time.Sleep(downtime)
	s.StartLeader()
	for _, server := range s.Servers {
		server.Start()
	}
}

// TestEachRunMatchesModel compares everything after each run, before a later step can repair a mistake.
func TestEachRunMatchesModel(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runWithSites(t, func(_ *testing.T, f *fixture) {
				writer := &randomWriter{site: f.source, random: rand.New(rand.NewPCG(seed, 1))}
				f.operationLimit, f.partSize = [...]int{0, 24}[seed%2], leafSize
				for range 15 {
					for range 25 {
						writer.commitChange()
						writer.recordState()
					}
					f.runMirror()
				}
			})
		})
	}
}
