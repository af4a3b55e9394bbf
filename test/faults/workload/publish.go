package workload

import (
	"context"
	"errors"
	"io/fs"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/test/faults/history"
)

const (
	// maxRaceRetries bounds the attempts of an operation that loses to concurrent commits.
	maxRaceRetries = 100
	// One in newFilePeriod new groups is uploaded and not cloned, which starts new families.
	newFilePeriod = 100
)

// editKind is an option of the library with its description in the record.
type editKind struct {
	option       cowstore.OperationOption
	mode         history.Mode
	allowsGrowth bool
}

var (
	strictEdit       = editKind{mode: history.ModeStrict}
	rebaseEdit       = editKind{option: cowstore.Rebase(), mode: history.ModeMerge}
	mergeEdit        = editKind{option: cowstore.Merge(), mode: history.ModeMerge}
	mergeAppendsEdit = editKind{option: cowstore.MergeAppends(), mode: history.ModeMerge, allowsGrowth: true}
)

// publishVersion is one publish of an artist. Half go to new names, and most of the others are merges.
func (c *client) publishVersion(ctx context.Context, worker *load.Worker) (byteCount int64, err error) {
	var build func(*transaction) error
	if target := c.drawReplacedSlot(worker); target != nil {
		defer target.isClaimed.Store(false)
		build = func(t *transaction) error { return t.replaceGroup(target, c.drawSourceSlot(worker)) }
	} else {
		build = c.drawInPlaceEdit(worker)
	}
	for range maxRaceRetries {
		byteCount, err = c.runTransaction(ctx, worker, build)
		if !errors.Is(err, cowstore.ErrConflict) && !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return byteCount, err
}

func (c *client) drawReplacedSlot(worker *load.Worker) *slot {
	if worker.Random.IntN(2) == 0 {
		return nil
	}
	return c.population.claimSlot(worker)
}

func (c *client) drawSourceSlot(worker *load.Worker) *slot {
	if worker.Random.IntN(newFilePeriod) == 0 {
		return nil
	}
	return c.population.pickPopularSlot(worker)
}

func (c *client) drawInPlaceEdit(worker *load.Worker) func(*transaction) error {
	choice := worker.Random.IntN(10)
	return func(t *transaction) error {
		switch choice {
		case 0:
			return t.editFile(c.population.pickPopularFile(worker), strictEdit)
		case 1:
			first := c.population.pickPopularSlot(worker).getFile(0)
			if err := t.editFile(first, strictEdit); err != nil {
				return err
			}
			return t.editFile(first+1, rebaseEdit)
		case 2, 3, 4, 5:
			return t.editFile(c.population.pickPopularFile(worker), mergeAppendsEdit)
		default:
			return t.editFile(c.population.pickPopularFile(worker), mergeEdit)
		}
	}
}

// publishSlowly uploads a patched clone, and commits it only after its source may have been deleted and GC
// cycles have run.
func (c *client) publishSlowly(ctx, callContext context.Context, worker *load.Worker) {
	target := c.population.claimSlot(worker)
	if target == nil {
		return
	}
	defer target.isClaimed.Store(false)
	// The outcome is in the record.
	_, _ = c.runTransaction(callContext, worker, func(t *transaction) error {
		if err := t.replaceGroup(target, c.drawSourceSlot(worker)); err != nil {
			return err
		}
		for _, output := range t.outputs {
			if err := output.Flush(); err != nil {
				return err
			}
		}
		t.uploadEnd = c.record.GetTime()
		_ = sched.Sleep(ctx, sched.System, c.drawHoldTime(worker))
		return nil
	})
}

// replaceGroup creates a group for target, and removes the one that it has. The new files are clones of those of
// source, of which the first is patched, or new files if source is nil.
func (t *transaction) replaceGroup(target, source *slot) error {
	first := t.client.population.allocateGroup()
	t.onCommit = func() { target.firstFile.Store(uint64(first)) }
	for index := range history.GroupSize {
		var err error
		if file := first + history.File(index); source == nil {
			err = t.createFile(file)
		} else {
			err = t.cloneFile(source.getFile(index), file, index == 0)
		}
		if err != nil {
			return err
		}
	}
	if target.getFile(0) == 0 {
		return nil
	}
	return t.removeGroup(target)
}

func (t *transaction) removeGroup(target *slot) error {
	for index := range history.GroupSize {
		file := target.getFile(index)
		t.changes = append(t.changes, history.Change{File: file, Mode: history.ModeRemove})
		if err := t.library.Remove(t.client.formatPath(file)); err != nil {
			return err
		}
	}
	return nil
}

func (t *transaction) createFile(file history.File) error {
	output, err := t.library.Create(t.ctx, t.client.formatPath(file))
	if err != nil {
		return err
	}
	return t.applyChange(output, t.client.layout.drawNewFile(t.random, file))
}

func (t *transaction) cloneFile(source, file history.File, isPatched bool) error {
	output, base, err := t.deriveFile(source, func() (*cowstore.File, error) {
		return t.library.Clone(t.ctx, t.client.formatPath(source), t.client.formatPath(file))
	})
	if err != nil {
		return err
	}
	change := history.Change{File: file, Mode: history.ModeCreate, Base: history.Version(base.Version)}
	if isPatched && !t.client.layout.drawSplice(t.random, &change, base.Size) {
		change.Writes = t.client.layout.drawPatch(t.random, base.Size)
	}
	return t.applyChange(output, change)
}

func (t *transaction) editFile(file history.File, kind editKind) error {
	output, base, err := t.deriveFile(file, func() (*cowstore.File, error) {
		return t.library.Edit(t.ctx, t.client.formatPath(file), kind.option)
	})
	if err != nil {
		return err
	}
	change := history.Change{File: file, Mode: kind.mode, AllowsGrowth: kind.allowsGrowth}
	change.Base = history.Version(base.Version)
	t.client.layout.drawEdit(t.random, &change, base.Size)
	return t.applyChange(output, change)
}
