// Package familycopy copies versions of one family to another cluster. The copies have the geometry of the originals,
// and share their blocks with each other and with earlier copies in the same way.
package familycopy

import (
	"context"
	"slices"

	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/client/blockio"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

// maxConcurrentRequests bounds the node loads and range derivations of a Copier. Each may take a long round trip.
const maxConcurrentRequests = 1024

// Copier bounds the requests and the memory of all its copies together. It is safe for concurrent use.
type Copier struct {
	scheduler           sched.Scheduler
	source, destination *blockio.Client
	requests            *sched.Semaphore
	buffer              *Budget
}

// NewCopier returns a Copier whose transfers take their memory from buffer.
func NewCopier(scheduler sched.Scheduler, source, destination *blockio.Client, buffer *Budget) *Copier {
	return &Copier{scheduler, source, destination, sched.NewSemaphore(scheduler, maxConcurrentRequests), buffer}
}

// Reference is a version in the destination whose blocks a copy may use. It must stay current until the copy commits.
type Reference struct {
	Destination tree.Root
	// Source is a version of the copied family with the same content and geometry. If it is zero, only the whole blocks
	// of Destination are used, by their digests.
	Source tree.Root
}

// Group is versions with the references that they probably share blocks with.
type Group struct {
	Roots      []tree.Root
	References []Reference
	// Subtrees are the copies of some nodes below Roots, each as the root of a file of several slots.
	Subtrees []Reference
}

// Plan is what the destination lacks of some versions. Its memory is proportional to their number of new blocks.
type Plan struct {
	copier *Copier
	// source and destination supply the families and the geometry.
	source, destination tree.Tree
	// roots have several slots each.
	roots       []tree.Root
	singleSlots []singleSlotRoot
	// newNodes has the source's nodes without a copy, by level.
	newNodes    [][]sourceNode
	copiedNodes map[block.ID]block.Pointer
	ranges      rangeMap
	missing     []missingBlock
}

type singleSlotRoot struct {
	root tree.Root
	slot tree.Slot
}

type sourceNode struct {
	id   block.ID
	node tree.Node
	// base and baseCopy are a reference's leaf at the same position, or zero. A patch leaves most of their slots.
	base, baseCopy tree.Node
}

func (n *sourceNode) hasBaseSlot(slot int) bool {
	return n.base.Len() > 0 && n.node.HasSameSlot(n.base, slot)
}

// subtree is a pointer to a node of the given level.
type subtree struct {
	pointer block.Pointer
	level   int
}

// subtreePair is a Reference at one position. source is a hole if it is unknown.
type subtreePair struct {
	source      block.Pointer
	destination subtree
}

// position is the part of a Group at one position of the tree. A subtree of a lower level is in its first slot.
type position struct {
	subtrees   []subtree
	references []subtreePair
}

// PlanCopy reads the nodes in which the roots of groups differ from their references. There is at least one root. All
// roots have one family and geometry, and all references one family in the destination.
func (c *Copier) PlanCopy(ctx context.Context, groups []Group) (*Plan, error) {
	p := &Plan{
		copier: c, source: tree.Tree{Root: groups[0].Roots[0], Loader: c.source},
		destination: tree.Tree{Root: groups[0].Roots[0], Loader: c.destination},
		copiedNodes: map[block.ID]block.Pointer{}, ranges: newRangeMap(),
	}
	positions, height, err := p.addGroups(ctx, groups)
	p.newNodes = make([][]sourceNode, height+1)
	for level := height; level > 0 && err == nil; level-- {
		positions, err = p.walkLevel(ctx, positions, level)
	}
	if err != nil {
		return nil, err
	}
	p.missing = p.ranges.listMissingBlocks(p.scanSlots)
	return p, nil
}

// addGroups returns the top positions. A file of one slot may or may not have a leaf, so only its slot is compared.
func (p *Plan) addGroups(ctx context.Context, groups []Group) (positions []position, height int, _ error) {
	var firstSlotReferences []Reference
	for _, group := range groups {
		for _, copied := range group.Subtrees {
			p.copiedNodes[copied.Source.Pointer.ID] = copied.Destination.Pointer
		}
		var top position
		for _, root := range group.Roots {
			if root.BlockCount() <= 1 {
				p.singleSlots = append(p.singleSlots, singleSlotRoot{root: root})
				continue
			}
			p.roots, height = append(p.roots, root), max(height, root.Height())
			top.subtrees = append(top.subtrees, subtree{root.Pointer, root.Height()})
		}
		for _, reference := range group.References {
			root := reference.Destination
			if p.destination.Family = root.Family; root.BlockCount() <= 1 || len(top.subtrees) < len(group.Roots) {
				firstSlotReferences = append(firstSlotReferences, reference)
			}
			if root.BlockCount() > 1 && len(top.subtrees) > 0 {
				height = max(height, root.Height())
				top.references = append(top.references, subtreePair{reference.Source.Pointer, subtree{root.Pointer, root.Height()}})
			}
		}
		positions = append(positions, top)
	}
	return positions, height, p.loadFirstSlots(ctx, firstSlotReferences)
}

func (p *Plan) loadFirstSlots(ctx context.Context, references []Reference) error {
	slotPairs := make([][2]tree.Slot, len(references))
	err := p.copier.runRequests(ctx, len(p.singleSlots)+len(references), func(index int) (err error) {
		if index >= len(references) {
			single := &p.singleSlots[index-len(references)]
			single.slot, err = tree.Tree{Root: single.root, Loader: p.copier.source}.Lookup(ctx, 0)
			return err
		}
		reference, pair := references[index], &slotPairs[index]
		if reference.Source.Size > 0 {
			if pair[0], err = (tree.Tree{Root: reference.Source, Loader: p.copier.source}).Lookup(ctx, 0); err != nil {
				return err
			}
		}
		pair[1], err = tree.Tree{Root: reference.Destination, Loader: p.copier.destination}.Lookup(ctx, 0)
		return err
	})
	for _, pair := range slotPairs {
		p.ranges.addEqualSlots(pair[0], pair[1])
	}
	return err
}

// runRequests calls request with each index below count, within the Copier's limit.
func (c *Copier) runRequests(ctx context.Context, count int, request func(index int) error) error {
	group := sched.NewGroup(c.scheduler, 0)
	for index := 0; index < count && group.Err() == nil; index++ {
		if err := c.requests.Acquire(ctx); err != nil {
			_ = group.Wait()
			return err
		}
		group.Go(func() error {
			defer c.requests.Release()
			return request(index)
		})
	}
	return group.Wait()
}

// nodeSet is the distinct nodes of one level in one cluster.
type nodeSet struct {
	pointers []block.Pointer
	indexes  map[block.ID]int
	nodes    []tree.Node
}

func (s *nodeSet) addPointer(pointer block.Pointer) {
	if _, exists := s.indexes[pointer.ID]; !exists {
		s.indexes[pointer.ID] = len(s.pointers)
		s.pointers, s.nodes = append(s.pointers, pointer), append(s.nodes, tree.Node{})
	}
}

func (s *nodeSet) getNode(pointer block.Pointer) tree.Node { return s.nodes[s.indexes[pointer.ID]] }

// walkLevel records the nodes of level, and returns the positions below them that may have something new.
func (p *Plan) walkLevel(ctx context.Context, positions []position, level int) (children []position, _ error) {
	positions = p.dropCopiedSubtrees(positions, level)
	sources, destinations := &nodeSet{indexes: map[block.ID]int{}}, &nodeSet{indexes: map[block.ID]int{}}
	for _, current := range positions {
		for _, own := range current.subtrees {
			if own.level == level {
				sources.addPointer(own.pointer)
			}
		}
	}
	newCount := len(sources.pointers)
	for _, current := range positions {
		for _, pair := range current.references {
			if pair.destination.level == level {
				sources.addPointer(pair.source)
				destinations.addPointer(pair.destination.pointer)
			}
		}
	}
	if err := p.loadNodes(ctx, sources, destinations, level); err != nil {
		return nil, err
	}
	for index, pointer := range sources.pointers[:newCount] {
		p.newNodes[level] = append(p.newNodes[level], sourceNode{id: pointer.ID, node: sources.nodes[index]})
	}
	if level == 1 {
		p.addEqualLeaves(positions, sources, destinations)
		return nil, nil
	}
	for _, current := range positions {
		children = p.appendChildren(children, current, level, sources, destinations)
	}
	return children, nil
}

// dropCopiedSubtrees removes the subtrees of level that any reference has, and the positions that had only those. A
// position without subtrees stays: bytes that have moved to another position may come from its references.
func (p *Plan) dropCopiedSubtrees(positions []position, level int) (remaining []position) {
	for _, current := range positions {
		for _, pair := range current.references {
			if pair.destination.level == level && !pair.source.IsHole() {
				p.copiedNodes[pair.source.ID] = pair.destination.pointer
			}
		}
	}
	for _, current := range positions {
		current.subtrees = slices.DeleteFunc(current.subtrees, func(own subtree) bool { return own.pointer.IsHole() })
		hadSubtrees := len(current.subtrees) > 0
		current.subtrees = slices.DeleteFunc(current.subtrees, func(own subtree) bool {
			_, isCopied := p.copiedNodes[own.pointer.ID]
			return isCopied
		})
		if len(current.subtrees) > 0 || !hadSubtrees && len(current.references) > 0 {
			remaining = append(remaining, current)
		}
	}
	return remaining
}

func (p *Plan) loadNodes(ctx context.Context, sources, destinations *nodeSet, level int) error {
	return p.copier.runRequests(ctx, len(destinations.pointers)+len(sources.pointers), func(index int) (err error) {
		set, owner := destinations, p.destination
		if index >= len(destinations.pointers) {
			set, owner, index = sources, p.source, index-len(destinations.pointers)
		}
		set.nodes[index], err = owner.LoadNode(ctx, set.pointers[index], level)
		return err
	})
}

func (p *Plan) appendChildren(
	children []position, parent position, level int, sources, destinations *nodeSet,
) []position {
	getChild := func(set *nodeSet, pointer block.Pointer, ownLevel, slot int) block.Pointer {
		if ownLevel == level {
			return set.getNode(pointer).Slot(slot).Pointer
		}
		if slot == 0 {
			return pointer
		}
		return block.Pointer{}
	}
	seenSubtrees, seenPairs := map[block.ID]bool{}, map[[2]block.ID]bool{}
	for slot := range p.source.Fanout {
		var child position
		clear(seenSubtrees)
		clear(seenPairs)
		for _, own := range parent.subtrees {
			if pointer := getChild(sources, own.pointer, own.level, slot); !pointer.IsHole() && !seenSubtrees[pointer.ID] {
				seenSubtrees[pointer.ID] = true
				child.subtrees = append(child.subtrees, subtree{pointer, min(own.level, level-1)})
			}
		}
		for _, pair := range parent.references {
			ownLevel := pair.destination.level
			source := getChild(sources, pair.source, ownLevel, slot)
			destination := getChild(destinations, pair.destination.pointer, ownLevel, slot)
			if key := [2]block.ID{source.ID, destination.ID}; !destination.IsHole() && !seenPairs[key] {
				seenPairs[key] = true
				child.references = append(child.references, subtreePair{source, subtree{destination, min(ownLevel, level-1)}})
			}
		}
		if len(child.subtrees)+len(child.references) > 0 {
			children = append(children, child)
		}
	}
	return children
}

// addEqualLeaves gives each new leaf a base, and records the slots of the references that a sole new leaf has replaced.
func (p *Plan) addEqualLeaves(positions []position, sources, destinations *nodeSet) {
	for _, current := range positions {
		for index, pair := range current.references {
			source, destination := sources.getNode(pair.source), destinations.getNode(pair.destination.pointer)
			for _, own := range current.subtrees {
				if leaf := &p.newNodes[1][sources.indexes[own.pointer.ID]]; index == 0 && leaf.base.Len() == 0 {
					leaf.base, leaf.baseCopy = source, destination
				}
			}
			var sole sourceNode
			if len(current.subtrees) == 1 && index == 0 {
				sole = sourceNode{node: sources.getNode(current.subtrees[0].pointer), base: source}
			}
			for slot := range destination.Len() {
				if !sole.hasBaseSlot(slot) {
					p.ranges.addEqualSlots(source.Slot(slot), destination.Slot(slot))
				}
			}
		}
	}
}

// scanSlots yields every slot that the copy translates.
func (p *Plan) scanSlots(yield func(tree.Slot) bool) {
	for _, single := range p.singleSlots {
		if !yield(single.slot) {
			return
		}
	}
	if len(p.newNodes) < 2 {
		return
	}
	for _, leaf := range p.newNodes[1] {
		for slot := range leaf.node.Len() {
			if !leaf.hasBaseSlot(slot) && !yield(leaf.node.Slot(slot)) {
				return
			}
		}
	}
}

// CountBytes returns the number of bytes that Copy sends, within the zeros that it trims.
func (p *Plan) CountBytes() (count int64) {
	for _, missing := range p.missing {
		count += int64(missing.length)
	}
	for _, nodes := range p.newNodes {
		for _, created := range nodes {
			count += int64(len(created.node.Bytes()))
		}
	}
	return count
}
