package workload

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/cli/bench/load"
	"github.com/timbrel-animation/cowstore/test/faults/history"
)

// transaction is a library transaction with the description of its operations.
type transaction struct {
	ctx     context.Context
	client  *client
	random  *rand.Rand
	library *cowstore.Transaction

	// changes has one element for each operation, in order.
	changes   []history.Change
	outputs   []*cowstore.File
	byteCount int64
	uploadEnd time.Duration
	// hasFailedLookup means that the transaction's error is already in the record.
	hasFailedLookup bool
	onCommit        func()
}

// runTransaction commits what build adds. A failure to build is recorded as a refused commit.
func (c *client) runTransaction(
	ctx context.Context, worker *load.Worker, build func(*transaction) error,
) (byteCount int64, err error) {
	t := &transaction{ctx: ctx, client: c, random: worker.Random, onCommit: func() {}}
	if t.library, err = c.library.Begin(ctx); err == nil {
		defer t.library.Abort()
		err = build(t)
	}
	event := c.beginEvent(history.KindCommit, 0)
	event.Changes, event.UploadEnd = t.changes, t.uploadEnd
	if err == nil {
		err = t.commitChanges(&event)
	}
	if !t.hasFailedLookup {
		c.finishEvent(event, err)
	}
	if errors.Is(err, cowstore.ErrOutcomeUnknown) {
		return 0, errUnresolved
	}
	return t.byteCount, err
}

// commitChanges commits, settles an unknown outcome, and adds the result to event.
func (t *transaction) commitChanges(event *history.Event) error {
	result, err := t.library.Commit(t.ctx)
	event.WasUnknown = errors.Is(err, cowstore.ErrOutcomeUnknown)
	if event.WasUnknown {
		result, err = t.resolveOutcome()
	}
	if conflict, ok := errors.AsType[*cowstore.ConflictError](err); ok {
		t.describeConflict(event, conflict)
	}
	if err != nil {
		return err
	}
	for index, file := range result.Files {
		event.Changes[index].Version = history.Version(file.Version)
	}
	if result.AppendShift != 0 {
		appended := &event.Changes[0].Writes[0]
		appended.Offset, appended.Shift = appended.Offset+result.AppendShift, result.AppendShift
	}
	t.onCommit()
	return nil
}

func (t *transaction) resolveOutcome() (cowstore.CommitResult, error) {
	for deadline := time.Now().Add(retryTimeout); ; time.Sleep(retryInterval) {
		result, err := t.client.library.Resolve(t.ctx, t.library.ID())
		if !errors.Is(err, cowstore.ErrOutcomeUnknown) || time.Now().After(deadline) {
			return result, err
		}
	}
}

func (t *transaction) describeConflict(event *history.Event, conflict *cowstore.ConflictError) {
	for _, change := range t.changes {
		if t.client.formatPath(change.File) == conflict.Path {
			event.File = change.File
		}
	}
	if conflict.Current != nil {
		event.Version, event.Size = history.Version(conflict.Current.Version), conflict.Current.Size
	}
}

// deriveFile records the lookup of source that open makes.
func (t *transaction) deriveFile(
	source history.File, open func() (*cowstore.File, error),
) (output *cowstore.File, base cowstore.FileInfo, err error) {
	base, err = t.client.recordLookup(source, func() (info cowstore.FileInfo, err error) {
		if output, err = open(); err == nil {
			info, _ = output.Base()
		}
		return info, err
	})
	t.hasFailedLookup = err != nil
	return output, base, err
}

func (t *transaction) applyChange(output *cowstore.File, change history.Change) error {
	t.changes, t.outputs = append(t.changes, change), append(t.outputs, output)
	if change.Splice != nil {
		return saveWithSplice(output, change.Splice)
	}
	if change.TruncatedSize > 0 {
		if err := output.Truncate(change.TruncatedSize); err != nil {
			return err
		}
	}
	for _, write := range change.Writes {
		t.byteCount += write.Length
		if err := write.ApplyTo(output); err != nil {
			return err
		}
	}
	return nil
}

// saveWithSplice reads output, truncates it and writes it whole, as an application does.
func saveWithSplice(output *cowstore.File, splice *history.Splice) error {
	base, inserted, offset := make([]byte, output.Size()), make([]byte, splice.Inserted.Length), splice.Inserted.Offset
	splice.Inserted.Fill(inserted, offset)
	if _, err := output.ReadAt(base, 0); err != nil {
		return err
	}
	if err := output.Truncate(0); err != nil {
		return err
	}
	_, err := output.WriteAt(slices.Concat(base[:offset], inserted, base[offset+splice.RemovedLength:]), 0)
	return err
}
