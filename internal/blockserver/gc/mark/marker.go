// Package mark finds the blocks that a shard's versions reference. It reads tree nodes only, never a data block.
package mark

import (
	"context"
	"maps"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

const (
	// fetchBatchSize nodes have about 20 MiB. A larger batch needs fewer calls, because each server holds more of it.
	fetchBatchSize = 2048
	// maxVisitedLeafCount bounds the memory of the visited set. Forgetting a leaf only makes the pass read it again.
	maxVisitedLeafCount = 1 << 19
)

// Reference is a tree's claim that a block is a node of some level. The cache and the visited set are keyed by all of
// it: if the block ID sufficed, a faulty client could claim another version's node at a wrong level, or with a wrong
// digest, and hide that node's children from the mark.
type Reference struct {
	Family  block.FamilyID
	Pointer block.Pointer
	Level   int
}

// Content is a fetched block that has passed Pointer.Verify, or the reason that no replica supplied it.
type Content struct {
	Bytes []byte
	Err   error
}

// Environment is the I/O of a Pass. An error from any of its methods ends the pass.
type Environment interface {
	// FetchNodes returns one Content for each reference.
	FetchNodes(ctx context.Context, references []Reference) ([]Content, error)
	// SendKeys receives live keys in strictly ascending order, and does not retain the slice. Calls may overlap in keys.
	SendKeys(ctx context.Context, keys []block.Key) error
	// LimitRate is called after nodeCount nodes were visited.
	LimitRate(ctx context.Context, nodeCount int) error
}

// Marker runs one Pass at a time, and keeps tree nodes between them.
type Marker struct {
	maxBufferedKeys int
	cache           cache
	// passCount numbers the passes. cycleFirstPass is the first that belonged to cycle.
	passCount, cycle, cycleFirstPass uint64
}

// NewMarker returns a Marker that caches about cacheSize bytes, and sends keys whenever it has maxBufferedKeys.
func NewMarker(cacheSize, maxBufferedKeys int) *Marker {
	return &Marker{
		maxBufferedKeys: maxBufferedKeys,
		cache:           cache{sizeLimit: cacheSize, summaries: map[Reference]*summary{}, bases: map[position]*baseNode{}},
	}
}

// AdvanceCycle evicts the nodes that the previous cycle did not use, if cycle is a later one.
func (m *Marker) AdvanceCycle(cycle uint64) {
	if cycle > m.cycle {
		m.cache.evictUnused(m.cycleFirstPass)
		m.cycle, m.cycleFirstPass = cycle, m.passCount+1
	}
}

// StartPass begins an attempt at one shard of cycle, and invalidates the previous Pass.
func (m *Marker) StartPass(cycle uint64, environment Environment) *Pass {
	m.AdvanceCycle(cycle)
	m.passCount++
	return &Pass{
		marker: m, environment: environment, number: m.passCount,
		visited: map[Reference]struct{}{}, damages: map[block.FamilyID]*damage{},
	}
}

// Pass is one attempt at a shard.
type Pass struct {
	marker      *Marker
	environment Environment
	number      uint64
	// visited holds the visited nodes that are not cached; a cached node records its visit in its summary.
	visited map[Reference]struct{}
	// visitedLeafCount is at least the number of fetched leaves in visited.
	visitedLeafCount int
	// lastFamily is the family of the last root that was marked.
	lastFamily block.FamilyID
	// unfetched is a stack, so its size grows with the height of the trees and not with their width.
	unfetched []pendingNode
	live      keyBuffer
	// nodeCount counts the visits since the last call of LimitRate.
	nodeCount int
	damages   map[block.FamilyID]*damage
}

type pendingNode struct {
	pointer block.Pointer
	position
	// version is the first through which the node was reached.
	version uint64
}

func (n *pendingNode) getReference() Reference { return Reference{n.family, n.pointer, n.level} }

func decodeRootNode(version *protocol.VersionRoot) (pendingNode, error) {
	root, err := tree.DecodeRoot(version.Root)
	node := pendingNode{position: position{family: block.FamilyID(version.Root.GetFamily())}, version: version.Version}
	if err == nil {
		node.pointer, node.level = root.Pointer, root.Height()
	}
	return node, err
}

// MarkRoots walks the next page of the shard's roots, which are in (family, version) order.
func (p *Pass) MarkRoots(ctx context.Context, roots []*protocol.VersionRoot) error {
	previousFamily := p.lastFamily
	for _, version := range roots {
		node, err := decodeRootNode(version)
		p.lastFamily = node.family
		if err != nil {
			p.recordDamage(node, err)
			continue
		}
		p.visitPointer(node)
		if err := p.sendFullBuffer(ctx); err != nil {
			return err
		}
	}
	for len(p.unfetched) > 0 {
		if err := p.fetchBatch(ctx); err != nil {
			return err
		}
	}
	p.findDamagedVersions(roots)
	if p.lastFamily != previousFamily {
		// Families share no block (R2), so the nodes of a finished family cannot be reached again.
		maps.DeleteFunc(p.visited, func(reference Reference, _ struct{}) bool { return reference.Family != p.lastFamily })
	}
	return p.limitRate(ctx)
}

// TakeKeys returns the live keys that were not sent yet, in strictly ascending order. The slice is valid until the
// next call of MarkRoots.
func (p *Pass) TakeKeys() []block.Key { return p.live.takeSorted() }

// visitPointer marks a block, and either descends into it from the cache or queues it for fetching.
func (p *Pass) visitPointer(node pendingNode) {
	if node.pointer.IsHole() {
		return
	}
	if node.level > 0 && !p.visitNode(node) {
		return
	}
	p.live.keys = append(p.live.keys, block.Key{Family: node.family, ID: node.pointer.ID})
}

// visitNode returns false if the node was already visited.
func (p *Pass) visitNode(node pendingNode) bool {
	reference := node.getReference()
	if entry := p.marker.cache.summaries[reference]; entry != nil {
		if entry.pass == p.number {
			return false
		}
		p.visitChildren(node, entry)
		return true
	}
	if _, ok := p.visited[reference]; ok {
		return false
	}
	p.visited[reference] = struct{}{}
	if node.pointer.Length > tree.MaxNodeLength {
		p.recordDamage(node, errcode.Corrupt.Errorf("length=%d exceeds the largest tree node", node.pointer.Length))
	} else if !p.damages[node.family].isExhausted() {
		p.unfetched = append(p.unfetched, node)
	}
	return true
}

func (p *Pass) visitChildren(parent pendingNode, entry *summary) {
	entry.pass = p.number
	p.nodeCount++
	entry.visitUnmarkedChildren(p.number, func(slot int, pointer block.Pointer) {
		p.visitPointer(pendingNode{pointer, parent.getChild(slot), parent.version})
	})
}

func (p *Pass) fetchBatch(ctx context.Context) error {
	remainingCount := max(len(p.unfetched)-fetchBatchSize, 0)
	batch := slices.Clone(p.unfetched[remainingCount:])
	p.unfetched = p.unfetched[:remainingCount]
	references := make([]Reference, len(batch))
	for index := range batch {
		references[index] = batch[index].getReference()
	}
	contents, err := p.environment.FetchNodes(ctx, references)
	if err != nil {
		return err
	}
	for index, node := range batch {
		p.visitFetchedNode(node, contents[index])
		if err := p.sendFullBuffer(ctx); err != nil {
			return err
		}
	}
	if p.visitedLeafCount >= maxVisitedLeafCount {
		maps.DeleteFunc(p.visited, func(reference Reference, _ struct{}) bool { return reference.Level == 1 })
		p.visitedLeafCount = 0
	}
	return p.limitRate(ctx)
}

func (p *Pass) visitFetchedNode(node pendingNode, content Content) {
	decoded, err := decodeNode(content, node.level)
	if err != nil {
		p.recordDamage(node, err)
		return
	}
	entry := p.marker.cache.summarizeNode(decoded, node.position)
	if p.marker.cache.admitSummary(node.getReference(), entry) {
		delete(p.visited, node.getReference())
	} else if node.level == 1 {
		p.visitedLeafCount++
	}
	p.visitChildren(node, entry)
}

func decodeNode(content Content, level int) (tree.Node, error) {
	if content.Err != nil {
		return tree.Node{}, content.Err
	}
	node, err := tree.DecodeNode(content.Bytes)
	if err == nil && node.Level() != level {
		err = errcode.Corrupt.Errorf("tree node has level=%d, expected %d", node.Level(), level)
	}
	return node, err
}

func (p *Pass) sendFullBuffer(ctx context.Context) error {
	if len(p.live.keys) < p.marker.maxBufferedKeys {
		return nil
	}
	return p.environment.SendKeys(ctx, p.TakeKeys())
}

func (p *Pass) limitRate(ctx context.Context) error {
	nodeCount := p.nodeCount
	p.nodeCount = 0
	return p.environment.LimitRate(ctx, nodeCount)
}
