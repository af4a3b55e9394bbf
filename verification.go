package cowstore

import (
	"context"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/outage"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/tree"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

// maxUnawaitedLeafCount is the number of new tree leaves that the leader is expected to read within one request.
const maxUnawaitedLeafCount = 512

// awaitVerification waits while the leader reads the new tree of a large write, as it does if the user may not write
// the file that the base derives from. Within the commit's request, that could outlast the timeout.
func (f *File) awaitVerification(ctx context.Context, write *protocol.WriteFile) error {
	t := f.transaction
	leafCount := write.Root.Size / (uint64(write.Root.BlockSize) * tree.MaxFanout)
	hasLargeUpload := t.upload.CountBlocks() > maxUnawaitedLeafCount || t.hasAdditionalUploads
	if f.base == nil || leafCount <= maxUnawaitedLeafCount || !hasLargeUpload || !f.writer.IsModified() {
		return nil
	}
	scheduler := t.client.options.scheduler
	for start := scheduler.Now(); scheduler.Now()-start < outage.Timeout; {
		status, err := catalogclient.Call(ctx, t.client.catalog, protocol.AwaitVerification, write)
		if errcode.IsTransient(err) {
			return err
		}
		// The commit reports any other failure, and a leader of an earlier release has no such method.
		if !status.GetIsRunning() {
			break
		}
	}
	return nil
}
