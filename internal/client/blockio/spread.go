package blockio

import (
	"cmp"
	"slices"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// Batches from minSpreadSize on avoid the stores of the last minSpreadDistance batches or spreadBytes, which are in
	// flight together with them.
	minSpreadSize, spreadBytes = 4 << 20, 96 << 20
	minSpreadDistance          = 12
	candidateCount             = 64
)

// storeSpreader puts neighbouring batches of a large upload on different disks, so that they are written and read in
// parallel. It only reorders random draws, so each store keeps the share that its free space gives it.
type storeSpreader struct {
	mutex      sync.Mutex
	batchCount int
	// idleAt has, for each store, the batchCount at which it is expected to have written its batches.
	idleAt map[uint64]int
	// candidates are the drawn indexes that have not been used.
	candidates []int
}

// chooseIndex returns an index of routes that drawIndex has returned now or earlier.
func (s *storeSpreader) chooseIndex(routes []*protocol.Route, drawIndex func() int) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.batchCount == 0 || len(routes) == 0 {
		return drawIndex()
	}
	for len(s.candidates) < candidateCount {
		s.candidates = append(s.candidates, drawIndex())
	}
	measureOverlap := func(index int) (overlap int) {
		for _, member := range routes[index%len(routes)].Members {
			// A put waits for its slowest member, so that one counts most.
			delay := max(0, s.idleAt[member.Store]-s.batchCount)
			overlap += delay * delay * delay
		}
		return overlap
	}
	slices.SortStableFunc(s.candidates, func(a, b int) int { return cmp.Compare(measureOverlap(a), measureOverlap(b)) })
	chosen := s.candidates[0]
	s.candidates = s.candidates[1:]
	return chosen % len(routes)
}

func (s *storeSpreader) recordBatch(batch *Batch) {
	if batch.size < minSpreadSize {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.idleAt == nil {
		s.idleAt = map[uint64]int{}
	}
	for _, member := range batch.route.GetMembers() {
		s.idleAt[member.Store] = max(s.idleAt[member.Store], s.batchCount) + max(minSpreadDistance, spreadBytes/batch.size)
	}
	s.batchCount++
}
