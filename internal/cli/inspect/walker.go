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

// subtree holds everything that the result of a check depends on, so a malformed tree shares no result
// with a sound one.
type subtree struct {
	family                   block.FamilyID
	pointer                  block.Pointer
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
	checks     map[subtree]*check
	blockCount int64
}

func newUnreadable(err error) Damage { return Damage{UnreadableBlockCount: 1, Reason: err.Error()} }

func (w *walker) checkTree(ctx context.Context, encoded *protocol.Root) Damage {
	root, err := tree.DecodeRoot(encoded)
	if err != nil {
		return newUnreadable(err)
	}
	return w.checkSubtrees(ctx, []subtree{{root.Family, root.Pointer, root.Height(), root.Fanout, root.BlockSize}})
}

// checkSubtrees returns the sum of the siblings' damage. It cannot deadlock on another goroutine's check, because a
// check waits only for lower levels.
func (w *walker) checkSubtrees(ctx context.Context, siblings []subtree) Damage {
	scheduler := w.replicas.options.Scheduler
	concurrency := 1
	if siblings[0].level == 0 {
		concurrency = concurrentBlockCount
	}
	group := sched.NewGroup(scheduler, concurrency)
	var results []*check
	for _, sibling := range siblings {
		if sibling.pointer.IsHole() {
			continue
		}
		result, isNew := w.claimCheck(sibling)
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

func (w *walker) claimCheck(key subtree) (result *check, isNew bool) {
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
	if parent.level == 0 && int(parent.pointer.Length) > parent.blockSize {
		return newUnreadable(errcode.Corrupt.Errorf(
			"block %s has length=%d, more than block_size=%d", parent.pointer.ID, parent.pointer.Length, parent.blockSize))
	}
	damage := w.replicas.checkBlock(ctx, parent.family, parent.pointer)
	if parent.level == 0 || damage.UnreadableBlockCount > 0 {
		return damage
	}
	nodes := tree.Tree{Root: tree.Root{Family: parent.family, Fanout: parent.fanout}, Loader: w.replicas}
	node, err := nodes.LoadNode(ctx, parent.pointer, parent.level)
	if err != nil {
		return newUnreadable(err)
	}
	children := make([]subtree, node.Len())
	for slot := range children {
		children[slot] = subtree{parent.family, node.Pointer(slot), parent.level - 1, parent.fanout, parent.blockSize}
	}
	damage.addDamage(w.checkSubtrees(ctx, children))
	return damage
}
