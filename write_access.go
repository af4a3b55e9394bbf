package cowstore

import (
	"cmp"
	"context"
	"math"

	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// WriteAccess tells, before any upload, whether a commit to a path would pass the checks of grants and quotas.
type WriteAccess struct {
	// IsDenied means that the client has no write grant for the path.
	IsDenied bool
	// HasQuota means that a commit may add at most RemainingBytes at or below the path.
	HasQuota       bool
	RemainingBytes int64
	// RefusesNewEntry means that a limit on metadata leaves no room for an entry at the path. Only NameLock.Entry has it.
	RefusesNewEntry bool
	// UploadRefusal, unless it is empty, says why a quota refuses all new data, even in place of other data.
	UploadRefusal string
	// IsUnknown means that the other fields are not set, as in a result of DirectoryCache.
	IsUnknown bool
}

// GetWriteAccess returns the client's access to path, which need not exist. It fails with fs.ErrPermission if the
// client may not even read path.
func (c *Client) GetWriteAccess(ctx context.Context, path string) (WriteAccess, error) {
	response, err := c.sendLookup(ctx, &protocol.LookupRequest{Path: path, IsWriteAccessOnly: true})
	return decodeWriteAccess(response.GetFile().GetWriteAccess()), err
}

func decodeWriteAccess(access *protocol.WriteAccess) WriteAccess {
	return WriteAccess{
		IsDenied:        access.GetIsDenied(),
		HasQuota:        access != nil && access.RemainingBytes != nil,
		RemainingBytes:  int64(min(access.GetRemainingBytes(), math.MaxInt64)),
		RefusesNewEntry: access.GetRefusesNewEntry(),
		UploadRefusal:   access.GetUploadRefusal(),
	}
}

// SaveAsDeleted is SaveAs for a file that a quota has refused. The next Commit stores it as a deleted entry at path,
// which must not exist, and reports the removal as one more element of CommitResult.Files. Until the retention period
// has passed, Restore brings the file back if the quota admits it. Meanwhile its upload counts as uncommitted bytes of
// the user.
func (f *File) SaveAsDeleted(path string) error {
	parsed, err := parseOperationOptions("SaveAsDeleted", path, kindNone, nil)
	if err != nil {
		return err
	}
	t := f.transaction
	// This upper bound includes concurrent uploads. The catalog reduces it to the size of the file.
	keptBytes := t.client.Statistics().UploadedBytes - t.initialUploadedBytes
	removal := operation{removedFile: f, encoded: &protocol.Operation{
		Path: parsed.path, Kind: &protocol.Operation_Remove{Remove: &protocol.Remove{KeptBytes: keptBytes}},
	}}
	var limitError error
	err = f.modify(func() {
		previous := f.options
		f.changeDestination(parsed)
		if limitError = t.appendOperation(removal); limitError != nil {
			f.options = previous
		}
	})
	return cmp.Or(err, limitError)
}
