package namespace

import (
	"fmt"
	"iter"
	"math"

	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// VersionKey is a position in the (family, version) index.
type VersionKey struct {
	Family  block.FamilyID
	Version uint64
}

// VersionRoot is a row of the (family, version) index.
type VersionRoot struct {
	VersionKey
	Root            *protocol.Root
	CreatedRevision uint64
	// PurgedRevision is 0 if the version is not purged.
	PurgedRevision uint64
}

// IsRootAt reports whether the version existed and was not purged at revision (R8).
func (v VersionRoot) IsRootAt(revision uint64) bool {
	return v.CreatedRevision <= revision && (v.PurgedRevision == 0 || v.PurgedRevision > revision)
}

// ScanVersions yields the index in order, from the key from to its end.
func ScanVersions(reader state.Reader, from VersionKey) iter.Seq[VersionRoot] {
	return decodeVersionRoots(versionRoots.Scan(reader, from.encode(), nil))
}

// ScanFamily is ScanVersions that ends with the family of from.
func ScanFamily(reader state.Reader, from VersionKey) iter.Seq[VersionRoot] {
	return decodeVersionRoots(versionRoots.Scan(reader, from.encode(), from.encodeFamilyEnd()))
}

// NewFamilyScanner returns a ScanFamily that is cheaper for many ascending families, and the function that closes it.
func NewFamilyScanner(reader state.Reader) (scanFamily func(VersionKey) iter.Seq[VersionRoot], closeScanner func()) {
	scanner := versionRoots.NewRangeScanner(reader)
	return func(from VersionKey) iter.Seq[VersionRoot] {
		return decodeVersionRoots(scanner.Scan(from.encode(), from.encodeFamilyEnd()))
	}, scanner.Close
}

func (k VersionKey) encode() state.Key { return state.NewKey(uint64(k.Family), k.Version) }

func (k VersionKey) encodeFamilyEnd() state.Key {
	return state.NewKey(uint64(k.Family), math.MaxUint64)
}

func decodeVersionRoots(rows iter.Seq2[state.Key, *catalogpb.VersionRoot]) iter.Seq[VersionRoot] {
	return func(yield func(VersionRoot) bool) {
		for key, row := range rows {
			row.Root.Family = key.Uint64(0)
			if !yield(VersionRoot{
				VersionKey: VersionKey{Family: block.FamilyID(row.Root.Family), Version: key.Uint64(1)},
				Root:       row.Root, CreatedRevision: row.CreatedRevision, PurgedRevision: row.PurgedRevision,
			}) {
				return
			}
		}
	}
}

// SetMarkingRevision keeps the index rows of the versions that are purged from now on (R8). revision is tx.Revision()
// when a cycle begins, and 0 when its marking ends, after which the leader deletes those rows.
func SetMarkingRevision(tx *state.Tx, revision uint64) { markingRevision.Set(tx, revision) }

// DescribeVersion names a version and its path for an operator.
func DescribeVersion(reader state.Reader, version uint64) string {
	if path, ok := findInodePath(reader, versions.Get(reader, state.NewKey(version)).GetInode()); ok {
		return fmt.Sprintf("%q version %d", path, version)
	}
	return fmt.Sprintf("version %d of a deleted file", version)
}
