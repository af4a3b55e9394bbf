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
	reorderTolerance   = 8
	maxReorderDistance = 8 << 20
	// A shorter read also loads the rest of its page, for a program that parses field by field.
	pageSize = 4 << 10
	// A run of minScanLength, or of half as much from the start of a file, is longer than a header or a tile. It loads at
	// least minScanDistance ahead, which amortizes a seek.
	minScanLength   = 512 << 10
	minScanDistance = 4 << 20
)

// run is a series of adjacent reads, with the blocks loaded for them.
type run struct {
	window window

	// The runTable's mutex guards these fields.
	extent          Extent
	sequentialCount int
	// readBytes is below the length of extent while a read in it is missing.
	readBytes int64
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

// prediction is the extent that a series of reads is expected to cover.
type prediction struct {
	Extent
	// isFinal means that the series cannot continue after the extent.
	isFinal bool
	// reorderDistance is how far before the current read another one may still need its bytes.
	reorderDistance int64
}

// beginRead returns the run of a read, and how far it is expected to go.
func (t *runTable) beginRead(read Extent, fileSize int64) (current *run, expected prediction) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current = t.takeRun(read)
	t.runs = append(t.runs, current)
	current.referenceCount++
	if read.Offset == current.extent.End() {
		current.sequentialCount++
	}
	current.extent = newExtent(current.extent.Offset, max(current.extent.End(), read.End()))
	end := current.predictEnd(read)
	if read.Length < pageSize {
		end += -end & (pageSize - 1)
	}
	expected = prediction{Extent: newExtent(current.extent.Offset, min(end, fileSize)), isFinal: end >= fileSize}
	current.readBytes += read.Length
	if isConcurrent := current.referenceCount > 2; isConcurrent || current.readBytes < current.extent.Length {
		expected.reorderDistance = computeReorderDistance(read)
	}
	return current, expected
}

// predictEnd expects a sequential run to double, so at most half of what a long one loads can be wasted.
func (r *run) predictEnd(read Extent) int64 {
	switch {
	case r.sequentialCount > 0 && r.extent.Offset == 0 && r.extent.Length >= minScanLength/2,
		r.sequentialCount >= minSequentialReads && r.extent.Length >= minScanLength:
		return r.extent.End() + max(r.extent.Length, minScanDistance)
	case r.sequentialCount >= minSequentialReads:
		return r.extent.End() + r.extent.Length
	}
	return read.End()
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
	return min(reorderTolerance*read.Length, maxReorderDistance)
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
