package inspect

import (
	"context"
	"sync"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
)

const (
	concurrentBlockCount = 16
	// maxRememberedChecks bounds the walker's memory to about 150 MB.
	maxRememberedChecks = 1 << 19
)

// subtree is a node with all that is below it, or the bytes of one data block that a slot shows.
type subtree struct {
	subtreeKey
	slices []tree.Slice
}

// subtreeKey holds everything that the result of a check depends on, so a malformed tree shares no result
// with a sound one.
type subtreeKey struct {
	family block.FamilyID
	// digest is that of the encoded slices.
	digest                   block.Digest
	level, fanout, blockSize int
}

// check is the result for one subtree. damage is set before done is closed.
type check struct {
	done   chan struct{}
	damage Damage
}

// walker checks a subtree once, however many versions share it.
type walker struct {
	replicas *replicaChecker

	mutex      sync.Mutex
	checks     map[subtreeKey]*check
	blockCount int64
}

func newUnreadable(err error) Damage { return Damage{UnreadableBlockCount: 1, Reason: err.Error()} }

func (w *walker) checkTree(ctx context.Context, encoded *protocol.Root) Damage {
	root, err := tree.DecodeRoot(encoded)
	if err != nil {
		return newUnreadable(err)
	}
	top := subtreeKey{family: root.Family, level: root.Height(), fanout: root.Fanout, blockSize: root.BlockSize}
	return w.checkSubtrees(ctx, appendSubtrees(nil, top, tree.Slot{Pointer: root.Pointer}))
}

// appendSubtrees appends one subtree for each block of slot.
func appendSubtrees(subtrees []subtree, key subtreeKey, slot tree.Slot) []subtree {
	for _, group := range tree.GroupByBlock(slot.ListSlices()) {
		key.digest = block.ComputeDigest(tree.Slot{Slices: group}.Encode())
		subtrees = append(subtrees, subtree{key, group})
	}
	return subtrees
}

// checkSubtrees returns the sum of the siblings' damage. It cannot deadlock on another goroutine's check, because a
// check waits only for lower levels.
func (w *walker) checkSubtrees(ctx context.Context, siblings []subtree) Damage {
	scheduler := w.replicas.options.Scheduler
	concurrency := 1
	if len(siblings) > 0 && siblings[0].level == 0 {
		concurrency = concurrentBlockCount
	}
	group := sched.NewGroup(scheduler, concurrency)
	var results []*check
	for _, sibling := range siblings {
		result, isNew := w.claimCheck(sibling.subtreeKey)
		results = append(results, result)
		if isNew {
			group.Go(func() error {
				defer close(result.done)
				result.damage = w.checkSubtree(ctx, sibling)
				return nil
			})
		}
	}
	var sum Damage
	for _, result := range results {
		// Every check ends soon after ctx does.
		scheduler.Wait(context.WithoutCancel(ctx), result.done, sched.NoTimeout)
		sum.addDamage(result.damage)
	}
	return sum
}

func (w *walker) claimCheck(key subtreeKey) (result *check, isNew bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if result, ok := w.checks[key]; ok {
		return result, false
	}
	if len(w.checks) >= maxRememberedChecks {
		clear(w.checks)
	}
	w.blockCount++
	w.checks[key] = &check{done: make(chan struct{})}
	return w.checks[key], true
}

func (w *walker) checkSubtree(ctx context.Context, parent subtree) Damage {
	if w.replicas.catalogError.Load() != nil {
		return Damage{}
	}
	last := parent.slices[len(parent.slices)-1]
	if parent.level == 0 && int(last.GetEndPosition()) > parent.blockSize {
		return newUnreadable(errcode.Corrupt.Errorf(
			"the slot of block %s has length=%d, more than block_size=%d", last.ID, last.GetEndPosition(), parent.blockSize))
	}
	damage := w.replicas.checkBlock(ctx, tree.SelectSlices(parent.family, parent.slices))
	if parent.level == 0 || damage.UnreadableBlockCount > 0 {
		return damage
	}
	nodes := tree.Tree{Root: tree.Root{Family: parent.family, Fanout: parent.fanout}, Loader: w.replicas}
	node, err := nodes.LoadNode(ctx, last.GetPointer(), parent.level)
	if err != nil {
		return newUnreadable(err)
	}
	var children []subtree
	childKey := parent.subtreeKey
	childKey.level--
	for slot := range node.Len() {
		children = appendSubtrees(children, childKey, node.Slot(slot))
	}
	damage.addDamage(w.checkSubtrees(ctx, children))
	return damage
}
