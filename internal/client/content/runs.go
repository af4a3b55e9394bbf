package content

import (
	"slices"
	"sync"
)

const (
	// maxRuns is how many interleaved sequential readers of one file are recognized.
	maxRuns = 8
	// minSequentialReads is how many reads must each start where the previous one ended before read-ahead begins.
	minSequentialReads = 2
	// reorderTolerance is how many read lengths from the expected offset a read may start and still belong to a
	// sequential run. The kernel sends the concurrent reads of a mount in no fixed order.
	reorderTolerance = 8
)

// run is a series of adjacent reads, with the blocks loaded for them.
type run struct {
	window window

	// The runTable's mutex guards these fields.
	extent          Extent
	sequentialCount int
	// referenceCount counts the reads in progress and the table's entry.
	referenceCount int
}

// runTable detects sequential access in the recent reads of one file.
type runTable struct {
	pool  *readAheadPool
	mutex sync.Mutex
	// runs is ordered from least to most recently used.
	runs []*run
}

// beginRead returns the run of a read, and the offset up to which loading ahead is likely to be useful. That distance
// equals the length of the run, so at most half of what is loaded can be wasted.
func (t *runTable) beginRead(read Extent) (current *run, predictedEnd int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current = t.takeRun(read)
	t.runs = append(t.runs, current)
	current.referenceCount++
	if read.Offset == current.extent.End() {
		current.sequentialCount++
	}
	current.extent = newExtent(current.extent.Offset, max(current.extent.End(), read.End()))
	if current.sequentialCount < minSequentialReads {
		return current, read.End()
	}
	return current, current.extent.End() + current.extent.Length
}

// takeRun removes and returns the run that read continues, or makes room for a new one.
func (t *runTable) takeRun(read Extent) *run {
	for position, candidate := range slices.Backward(t.runs) {
		distance := max(read.Offset-candidate.extent.End(), candidate.extent.End()-read.Offset)
		if distance == 0 || (candidate.sequentialCount >= minSequentialReads && distance <= computeReorderDistance(read)) {
			t.runs = slices.Delete(t.runs, position, position+1)
			return candidate
		}
	}
	if len(t.runs) == maxRuns {
		t.dropReference(t.runs[0])
		t.runs = slices.Delete(t.runs, 0, 1)
	}
	return &run{extent: read, referenceCount: 1}
}

func computeReorderDistance(read Extent) int64 {
	return min(reorderTolerance*read.Length, maxWindowSize/4)
}

func (t *runTable) endRead(current *run) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.dropReference(current)
}

// releaseRuns releases each run's blocks, as soon as its reads have ended.
func (t *runTable) releaseRuns() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, current := range t.runs {
		t.dropReference(current)
	}
	t.runs = nil
}

func (t *runTable) dropReference(current *run) {
	current.referenceCount--
	if current.referenceCount == 0 {
		t.pool.releaseWindow(&current.window)
	}
}
