package mark

import (
	"fmt"
	"maps"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// One unreadable node is enough to skip a family. The walk continues within these limits so that the alert can name
// the damaged versions; `cowstore verify` lists all of them.
const (
	maxDamagedNodes      = 64
	maxDamagedVersions   = 8
	maxDescribedFamilies = 100
)

// damage records why a family is skipped.
type damage struct {
	firstError error
	nodes      []Reference
	versions   []uint64
}

// isExhausted reports whether fetching more of the family is pointless. It accepts nil, an undamaged family.
func (d *damage) isExhausted() bool { return d != nil && len(d.nodes) >= maxDamagedNodes }

func (d *damage) addVersion(version uint64) {
	if len(d.versions) < maxDamagedVersions && !slices.Contains(d.versions, version) {
		d.versions = append(d.versions, version)
	}
}

func (p *Pass) recordDamage(node pendingNode, err error) {
	record := p.damages[node.family]
	if record == nil {
		record = &damage{firstError: fmt.Errorf("block %s: %w", node.pointer.ID, err)}
		p.damages[node.family] = record
	}
	if !record.isExhausted() {
		record.nodes = append(record.nodes, node.getReference())
	}
	record.addVersion(node.version)
}

// findDamagedVersions adds the versions that share a damaged node, which the visited set hid from the walk.
func (p *Pass) findDamagedVersions(roots []*protocol.VersionRoot) {
	known := map[*summary]bool{}
	for _, version := range roots {
		record := p.damages[block.FamilyID(version.Root.GetFamily())]
		if record == nil || len(record.versions) == maxDamagedVersions {
			continue
		}
		if node, err := decodeRootNode(version); err == nil && p.reachesDamage(record, node.getReference(), known) {
			record.addVersion(version.Version)
		}
	}
}

// reachesDamage searches the cached part of a subtree. known holds the answers for the nodes already searched.
func (p *Pass) reachesDamage(record *damage, reference Reference, known map[*summary]bool) bool {
	entry := p.marker.cache.summaries[reference]
	if entry == nil || reference.Level == 1 {
		return !reference.Pointer.IsHole() && slices.Contains(record.nodes, reference)
	}
	isDamaged, ok := known[entry]
	if !ok {
		entry.visitChildren(func(_ int, pointer block.Pointer) {
			isDamaged = isDamaged || p.reachesDamage(record, Reference{reference.Family, pointer, reference.Level - 1}, known)
		})
		known[entry] = isDamaged
	}
	return isDamaged
}

// ListSkipped returns the families whose live keys are incomplete, ascending (R9).
func (p *Pass) ListSkipped() []*protocol.SkippedFamily {
	var families []*protocol.SkippedFamily
	for _, family := range slices.Sorted(maps.Keys(p.damages)) {
		skipped := &protocol.SkippedFamily{Family: uint64(family)}
		if record := p.damages[family]; len(families) < maxDescribedFamilies {
			skipped.Versions = slices.Sorted(slices.Values(record.versions))
			skipped.Reason = errcode.Convert(record.firstError).Message
		}
		families = append(families, skipped)
	}
	return families
}
