package state

import (
	"bytes"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// sstableSet reads single rows from the files of one version of Pebble's tree. Pebble's Get takes several times as
// long, because it builds an iterator for each level, and allocates every block that it reads for a cache that cannot
// hold a large catalog (journal/catalog-point-reads.md). The set ignores Pebble's memtables and snapshots.
type sstableSet struct {
	// runs is ordered from the newest to the oldest. The files of a run ascend, and do not overlap.
	runs [][]*sstableFile
	// pin keeps Pebble from deleting the files.
	pin *pebble.Iterator
}

// sstableFile is one of Pebble's files. Consecutive sets share it.
type sstableFile struct {
	number pebble.TableNum
	// The file has keys in [start, end).
	start, end     []byte
	reader         sstableReader
	referenceCount atomic.Int32
}

// newSSTableSet returns the current files of db, which is in directory. previous may be nil.
func newSSTableSet(db *pebble.DB, options *pebble.Options, directory string, previous *sstableSet) *sstableSet {
	known := map[pebble.TableNum]*sstableFile{}
	if previous != nil {
		for _, file := range slices.Concat(previous.runs...) {
			known[file.number] = file
		}
	}
	infos, pin := pinSSTables(db)
	set := &sstableSet{pin: pin}
	var last *sstableFile
	for _, info := range infos {
		file := known[info.FileNum]
		if file == nil {
			file = &sstableFile{number: info.FileNum, start: info.Smallest.UserKey, end: info.Largest.UserKey}
			if !info.Largest.IsExclusiveSentinel() {
				file.end = append(slices.Clip(file.end), 0)
			}
			file.reader.options = options
			file.reader.path = options.FS.PathJoin(directory, fmt.Sprintf("%s.sst", info.BackingSSTNum))
		}
		file.referenceCount.Add(1)
		if last == nil || bytes.Compare(last.end, file.start) > 0 {
			set.runs = append(set.runs, nil)
		}
		set.runs[len(set.runs)-1], last = append(set.runs[len(set.runs)-1], file), file
	}
	slices.Reverse(set.runs)
	return set
}

// pinSSTables returns db's files, each before any that has newer values of its keys, and an iterator that holds them.
func pinSSTables(db *pebble.DB) (infos []pebble.SSTableInfo, pin *pebble.Iterator) {
	listFiles := func() []pebble.SSTableInfo {
		levels, err := db.SSTables()
		checkStorage(err)
		slices.Reverse(levels)
		return slices.Concat(levels...)
	}
	for {
		// A file that is listed before and after the iterator's creation is also in the iterator's version.
		infos, pin = listFiles(), newIterator(db, nil, nil)
		if slices.EqualFunc(infos, listFiles(), func(a, b pebble.SSTableInfo) bool { return a.FileNum == b.FileNum }) {
			return infos, pin
		}
		checkStorage(pin.Close())
	}
}

func (s *sstableSet) readRow(key []byte) row {
	for _, run := range s.runs {
		index := sort.Search(len(run), func(index int) bool { return bytes.Compare(key, run[index].end) < 0 })
		if index < len(run) && bytes.Compare(key, run[index].start) >= 0 {
			if content, isFound := run[index].reader.findRow(key); isFound {
				return content
			}
		}
	}
	return row{}
}

func (s *sstableSet) close() {
	for _, file := range slices.Concat(s.runs...) {
		if file.referenceCount.Add(-1) == 0 {
			file.reader.close()
		}
	}
	checkStorage(s.pin.Close())
}
