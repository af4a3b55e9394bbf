package spool

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/blockserver/gc/shardresult"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/gcpb"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	// Each window reads the whole spool, which has about 2 GiB of runs on a server with 100 million blocks.
	defaultWindowSize = 256 << 20
	// runMemoryOverhead approximates the memory of a decoded run without its keys.
	runMemoryOverhead = 96
)

// LiveSet is one complete result of every shard of a cycle.
//
// A partition's runs are scattered over all files, often in pieces of a few bytes. So the set reads the files
// sequentially, and keeps the runs of a window of consecutive partitions in memory.
type LiveSet struct {
	// Partitions are those that the results of all shards cover (R9), ascending.
	Partitions []block.PartitionID
	// Marked are the cycle's marked families, ascending.
	Marked []block.FamilyID

	results    []result
	sizes      map[block.PartitionID]int
	windowSize int
	window     map[block.PartitionID][]*gcpb.Run
}

// OpenLiveSet verifies and selects a result in spools for each of the cycle's shards, or names a shard that has none.
// skipped is the catalog's skipped set, ascending.
func OpenLiveSet(
	spools []*Spool, cycle *protocol.CycleID, shardCount uint32, skipped []block.FamilyID,
) (*LiveSet, error) {
	attempts, holders := map[string][]string{}, map[string][]*Spool{}
	for _, spool := range spools {
		files, err := spool.listFiles()
		if err != nil {
			return nil, err
		}
		for _, name := range files[cycle.GetNumber()] {
			if shardName, _, _ := strings.Cut(name, "."); holders[name] == nil {
				attempts[shardName] = append(attempts[shardName], name)
			}
			holders[name] = append(holders[name], spool)
		}
	}
	set := &LiveSet{sizes: map[block.PartitionID]int{}, windowSize: defaultWindowSize}
	for index := range shardCount {
		err := errcode.NotFound.Errorf("no result arrived")
		for _, name := range attempts[formatShardName(cycle, index)] {
			shard := &protocol.ShardID{Cycle: cycle, Index: index}
			if err = set.addResult(result{name, shard, holders[name]}, skipped); err == nil {
				break
			}
		}
		if err != nil {
			return nil, fmt.Errorf("shard %d: %w", index, err)
		}
	}
	return set, nil
}

// addResult adds the result of the next shard. An error leaves the set unchanged.
func (l *LiveSet) addResult(added result, skipped []block.FamilyID) error {
	sizes := map[block.PartitionID]int{}
	coverage, err := added.readRuns(func(run *gcpb.Run) {
		sizes[block.PartitionID(run.Partition)] += runMemoryOverhead + len(run.Keys)
	})
	if err != nil {
		return err
	}
	for _, family := range coverage.Skipped {
		// The sweep would test that family against an incomplete list of live keys.
		if _, ok := slices.BinarySearch(skipped, family); !ok {
			return errcode.Conflict.Errorf("result is void: it skipped family=%d, and the catalog did not", family)
		}
	}
	if len(l.results) == 0 {
		l.Partitions = slices.Clone(coverage.Partitions)
	}
	l.Partitions = slices.DeleteFunc(l.Partitions, func(partition block.PartitionID) bool {
		_, isCovered := slices.BinarySearch(coverage.Partitions, partition)
		return !isCovered
	})
	// Shards are ascending ranges, and a family begins in one of them.
	l.Marked = append(l.Marked, coverage.Marked...)
	l.results = append(l.results, added)
	for partition, size := range sizes {
		l.sizes[partition] += size
	}
	return nil
}

// ReadKeys returns the live keys of one of Partitions, ascending. Reading the partitions in order is cheapest.
func (l *LiveSet) ReadKeys(partition block.PartitionID) (iter.Seq2[block.Key, error], error) {
	if _, ok := l.window[partition]; !ok {
		index, isCovered := slices.BinarySearch(l.Partitions, partition)
		if !isCovered {
			return nil, errcode.NotFound.Errorf("partition=%d is not covered by the results of all shards", partition)
		}
		if err := l.loadWindow(l.Partitions[index:]); err != nil {
			return nil, err
		}
	}
	return shardresult.MergeRuns(l.window[partition]), nil
}

// loadWindow reads the runs of the first of partitions, and of as many more as fit in windowSize.
func (l *LiveSet) loadWindow(partitions []block.PartitionID) error {
	l.window = nil
	window := map[block.PartitionID][]*gcpb.Run{}
	size := 0
	for _, partition := range partitions {
		size += l.sizes[partition]
		if size > l.windowSize && len(window) > 0 {
			break
		}
		window[partition] = nil
	}
	for _, result := range l.results {
		_, err := result.readRuns(func(run *gcpb.Run) {
			if runs, ok := window[block.PartitionID(run.Partition)]; ok {
				window[block.PartitionID(run.Partition)] = append(runs, run)
			}
		})
		if err != nil {
			return err
		}
	}
	l.window = window
	return nil
}
