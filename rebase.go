package cowstore

import (
	"context"
	"errors"
	"fmt"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// rebase waits for the file's turn and moves its edit onto the current version, if that is not its base already. It
// returns false, and changes nothing, if that would overwrite another writer's change.
func (f *File) rebase(ctx context.Context) (bool, error) {
	isRebased, err := f.moveToCurrentVersion(ctx)
	if err != nil {
		return false, fmt.Errorf("rebase %q: %w", f.options.path, f.transaction.lease.ExplainError(ctx, f.base, err))
	}
	return isRebased, nil
}

func (f *File) moveToCurrentVersion(ctx context.Context) (bool, error) {
	t := f.transaction
	request := &protocol.WaitForTurnRequest{Path: f.options.path, Transaction: uint64(t.ID())}
	current, err := t.client.session.OpenVersion(ctx, func() (*protocol.LookupResponse, error) {
		return catalogclient.Call(ctx, t.client.catalog, protocol.WaitForTurn, request)
	})
	if errors.Is(err, errcode.NotFound) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	defer current.Release()
	if current.File.Version == f.base.File.Version {
		return true, nil
	}
	conflicts, err := f.writer.ConflictsWith(ctx, current.File.Root, f.options.allowsGrowth)
	if conflicts || err != nil {
		return false, err
	}
	writer, err := f.writer.Rebase(ctx, current.File.Root)
	if err != nil {
		return false, err
	}

	t.mutex.Lock()
	defer t.mutex.Unlock()
	f.releaseResources()
	f.writer, f.base = writer, t.client.session.PinVersion(current.File)
	f.options.expectedVersion = Version(current.File.Version)
	return true, nil
}
