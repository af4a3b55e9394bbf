package gc

import (
	"cmp"
	"context"
	"iter"

	"github.com/timbrel-animation/cowstore/internal/base/sorted"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/gcpb"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

const (
	scanPageSize = 8192
	// maxShardReferences ends a shard of large files before it reaches its limit of versions.
	maxShardReferences = 32 << 20
	// maxShardParts is the ratio of the largest shard to the smallest. Each shard costs a message to every server.
	maxShardParts = 10
	// maxVersionReferences caps one version's estimate, so that huge sparse files cannot inflate the plan.
	maxVersionReferences = maxShardReferences / 256
)

// indexEntry is a row of the (family, version) index, or the start of a marked family.
type indexEntry struct {
	key namespace.VersionKey
	// root is nil unless the entry is a root at the cycle's revision (R8).
	root *protocol.Root
}

func newIndexEntry(version namespace.VersionRoot, cycle *gcpb.Cycle) indexEntry {
	if !version.IsRootAt(cycle.Revision) {
		return indexEntry{key: version.VersionKey}
	}
	return indexEntry{key: version.VersionKey, root: version.Root}
}

// isFamilyStart relies on version IDs being positive. The entry falls into exactly one shard, so a marked family is
// reported even if it has no version left.
func (e indexEntry) isFamilyStart() bool { return e.key.Version == 0 }

func encodeVersionKey(key namespace.VersionKey) *protocol.VersionKey {
	return &protocol.VersionKey{Family: uint64(key.Family), Version: key.Version}
}

func decodeVersionKey(key *protocol.VersionKey) namespace.VersionKey {
	return namespace.VersionKey{Family: block.FamilyID(key.GetFamily()), Version: key.GetVersion()}
}

func isBefore(left, right namespace.VersionKey) bool {
	return left.Family < right.Family || left.Family == right.Family && left.Version < right.Version
}

// dirtyFamily has the causes of one family's dirty rows.
type dirtyFamily struct {
	id       block.FamilyID
	hasCause [namespace.HasPurgedVersions + 1]bool
}

// scanDirtyFamilies yields the families that are dirty in cycles S+1 to N. Those rows are frozen, so every scan of
// one cycle sees the same set.
func scanDirtyFamilies(reader state.Reader, cycle *gcpb.Cycle, from block.FamilyID) iter.Seq[dirtyFamily] {
	return func(yield func(dirtyFamily) bool) {
		var sources []sorted.Source[namespace.DirtyRow]
		for number := cycle.SinceCycle + 1; number <= cycle.Id.Number; number++ {
			next, stop := iter.Pull(namespace.ScanDirty(reader, number, from))
			defer stop()
			sources = append(sources, next)
		}
		var family dirtyFamily
		for row := range sorted.Union(sources, compareDirtyRows) {
			if row.Family != family.id {
				if family != (dirtyFamily{}) && !yield(family) {
					return
				}
				family = dirtyFamily{id: row.Family}
			}
			family.hasCause[row.Cause] = true
		}
		if family != (dirtyFamily{}) {
			yield(family)
		}
	}
}

func compareDirtyRows(left, right namespace.DirtyRow) int {
	return cmp.Or(cmp.Compare(left.Family, right.Family), cmp.Compare(left.Cause, right.Cause))
}

// scanEntries yields the entries that the cycle marks, starting at from. A full pass marks every family with a version
// and yields no family starts, because its sweep tests every block.
func scanEntries(
	reader state.Reader, cycle *gcpb.Cycle, from namespace.VersionKey, deferred *deferrals,
) iter.Seq[indexEntry] {
	if cycle.SinceCycle != 0 {
		return scanDirtyEntries(reader, cycle, from, deferred)
	}
	return func(yield func(indexEntry) bool) {
		for version := range namespace.ScanVersions(reader, from) {
			if !yield(newIndexEntry(version, cycle)) {
				return
			}
		}
	}
}

// scanDirtyEntries yields a family's start only with all of its versions. Without it, a sweep tests only the blocks of
// the transactions that closed since S (R10), and every version that has such a block was created since S.
func scanDirtyEntries(
	reader state.Reader, cycle *gcpb.Cycle, from namespace.VersionKey, deferred *deferrals,
) iter.Seq[indexEntry] {
	return func(yield func(indexEntry) bool) {
		scanFamily, closeScanner := namespace.NewFamilyScanner(reader)
		defer closeScanner()
		firstNewVersion := getCycle(reader, cycle.SinceCycle).GetLastVersion() + 1
		for family := range scanDirtyFamilies(reader, cycle, from.Family) {
			start := namespace.VersionKey{Family: family.id}
			isWhole := family.hasCause[namespace.RequiresWholeMark] ||
				family.hasCause[namespace.HasPurgedVersions] && !deferred.isDeferred(family.id, firstNewVersion, scanFamily)
			if !isWhole && !family.hasCause[namespace.HasNewBlocks] {
				continue
			} else if !isWhole {
				start.Version = firstNewVersion
			}
			if isBefore(start, from) {
				start = from
			} else if isWhole && !yield(indexEntry{key: start}) {
				return
			}
			for version := range scanFamily(start) {
				if !yield(newIndexEntry(version, cycle)) {
					return
				}
			}
		}
	}
}

// findShardBoundaries splits the cycle's entries into shards. The boundaries only balance the work: the shards tile
// the whole key space wherever they fall. It also counts the cycle's roots.
func findShardBoundaries(
	ctx context.Context, reader state.Reader, cycle *gcpb.Cycle, maxVersions int, workers workerCounts,
	deferred *deferrals,
) (boundaries []*protocol.VersionKey, rootCount int, err error) {
	var (
		versionCount, familyCount int
		referenceCount            uint64
		estimatedFamily           block.FamilyID
	)
	maxPartCount := min(maxShardParts, maxVersions)
	for entry := range scanEntries(reader, cycle, namespace.VersionKey{}, deferred) {
		if err := ctx.Err(); err != nil {
			return nil, 0, err
		}
		if max(versionCount, familyCount) >= maxVersions/maxPartCount ||
			referenceCount >= maxShardReferences/uint64(maxPartCount) {
			boundaries = append(boundaries, encodeVersionKey(entry.key))
			versionCount, familyCount, referenceCount = 0, 0, 0
		}
		if entry.isFamilyStart() {
			familyCount++
		}
		if entry.root == nil {
			continue
		}
		versionCount++
		rootCount++
		// Later versions of a family share most of its blocks, so only the first is estimated.
		if entry.key.Family != estimatedFamily {
			estimatedFamily = entry.key.Family
			referenceCount += min(entry.root.Size/uint64(max(entry.root.BlockSize, 1)), maxVersionReferences)
		}
	}
	return joinParts(boundaries, workers.choosePartCount(len(boundaries)+1, maxPartCount)), rootCount, nil
}

// workerCounts counts the reachable workers and their hosts.
type workerCounts struct{ serverCount, hostCount int }

// choosePartCount returns the parts of one shard, at most maxPartCount. If every shard can start at once, each host
// gets one as far as that limit allows. Otherwise all workers get about as many, so that none is left with a last one.
func (c workerCounts) choosePartCount(totalCount, maxPartCount int) int {
	divideUp := func(dividend, divisor int) int { return (dividend-1)/max(divisor, 1) + 1 }
	if roundCount := divideUp(totalCount, c.serverCount*maxPartCount); roundCount > 1 && c.serverCount > 0 {
		return divideUp(totalCount, c.serverCount*roundCount)
	}
	return min(divideUp(totalCount, c.hostCount), maxPartCount)
}

// joinParts returns the boundaries of shards that have partCount parts each.
func joinParts(partBoundaries []*protocol.VersionKey, partCount int) (boundaries []*protocol.VersionKey) {
	for index := partCount - 1; index < len(partBoundaries); index += partCount {
		boundaries = append(boundaries, partBoundaries[index])
	}
	return boundaries
}

// scanShard returns one page of roots. The check that the cycle is marking and the scan use one snapshot, in which
// the rows purged after the cycle's revision therefore still exist (R8).
func scanShard(reader state.Reader, request *protocol.ScanShardRequest) (*protocol.ScanShardResponse, error) {
	return scanShardRange(reader, request, nil, scanPageSize)
}

// scanShardRange returns the page that ends at pageEnd, or at the shard's end if that is nil,
// or after maxEntryCount entries.
func scanShardRange(
	reader state.Reader, request *protocol.ScanShardRequest, pageEnd *protocol.VersionKey, maxEntryCount int,
) (*protocol.ScanShardResponse, error) {
	cycle, shard, err := getUnfinishedShard(reader, request.GetShard())
	if err != nil {
		return nil, err
	}
	page, end := &protocol.ScanShardResponse{Next: pageEnd}, cmp.Or(pageEnd, shard.End)
	entryCount, deferred := 0, &deferrals{reader: reader, cycle: cycle}
	for entry := range scanEntries(reader, cycle, decodeVersionKey(cmp.Or(request.From, shard.Start)), deferred) {
		if end != nil && !isBefore(entry.key, decodeVersionKey(end)) {
			break
		}
		entryCount++
		if entryCount > maxEntryCount {
			page.Next = encodeVersionKey(entry.key)
			break
		}
		if entry.isFamilyStart() {
			page.MarkedFamilies = append(page.MarkedFamilies, uint64(entry.key.Family))
		} else if entry.root != nil {
			page.Roots = append(page.Roots, &protocol.VersionRoot{Version: entry.key.Version, Root: entry.root})
		}
	}
	return page, nil
}
