package cowstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/model/limits"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/catalogclient"
)

const (
	// cursorLength is fixed, so that cursors sort as text, and a truncated one or a version is refused.
	cursorLength = 16
	// watchTimeout bounds one request that waits for a change, and so the time for which a paused node hides one.
	watchTimeout    = 3 * time.Second
	watchRetryDelay = 50 * time.Millisecond
)

// Cursor is the point in the change log that follows one commit. It is valid for every path and user of its cluster,
// for at least the retention period. A later cursor compares greater.
type Cursor string

func newCursor(revision uint64) Cursor { return Cursor(fmt.Sprintf("%0*x", cursorLength, revision)) }

func (c Cursor) parsePosition() (uint64, error) {
	text := strings.TrimSpace(string(c))
	revision, err := strconv.ParseUint(text, 16, 64)
	if err != nil || len(text) != cursorLength || revision > protocol.MaxChangeRevision {
		return 0, errcode.InvalidArgument.Errorf("cursor %q is invalid: expected the %d hexadecimal digits of a change",
			string(c), cursorLength)
	}
	return protocol.GetRevisionEnd(revision), nil
}

// ChangeOperation is the kind of a Change.
type ChangeOperation string

// The kinds of Change.
const (
	ChangeAdded      ChangeOperation = "added"
	ChangeModified   ChangeOperation = "modified"
	ChangeRemoved    ChangeOperation = "removed"
	ChangeRenamed    ChangeOperation = "renamed"
	ChangeAttributes ChangeOperation = "attributes"
)

var changeOperations = map[protocol.Change_Kind]ChangeOperation{
	protocol.Change_ADDED: ChangeAdded, protocol.Change_MODIFIED: ChangeModified, protocol.Change_REMOVED: ChangeRemoved,
	protocol.Change_RENAMED: ChangeRenamed, protocol.Change_ATTRIBUTES: ChangeAttributes,
}

// Change is what one commit did to one path. A rename into or out of the part of the tree that is being read, or that
// the user may read, appears as an addition, a modification or a removal.
type Change struct {
	// Cursor is shared by the changes of one commit. Save it for ChangeOptions.After only if EndsCommit is set.
	Cursor    Cursor          `json:"cursor"`
	Time      time.Time       `json:"time"`
	User      string          `json:"user"`
	Operation ChangeOperation `json:"operation"`
	Path      string          `json:"path"`
	// OldPath is the source of a rename.
	OldPath string `json:"old_path,omitempty"`
	// Version, Type, Size and Inode describe the entry after the change, or the removed entry.
	Version Version  `json:"version"`
	Type    FileType `json:"type"`
	Size    int64    `json:"size"`
	Inode   uint64   `json:"inode"`
	// IsRecursive means that the entries below a directory came, went or moved with it. They have no Change of their own.
	IsRecursive bool `json:"recursive"`
	// EndsCommit means that no further Change has this Cursor.
	EndsCommit bool `json:"ends_commit"`
}

// ChangeOptions select a part of the change log. Without After and Since, it starts at the oldest retained change. If
// changes after the start have left the log, the error is ErrConflict.
type ChangeOptions struct {
	// After starts with the commit that follows this cursor.
	After Cursor
	// Since starts with the first commit at or after this time. It excludes After.
	Since time.Time
	// Until, unless it is empty, ends with the commit of this cursor.
	Until Cursor
	// Follow waits for new changes at the end of the log. It excludes Until.
	Follow bool
}

// ChangeBatch is a result of ReadChanges.
type ChangeBatch struct {
	// Changes has whole commits, oldest first. It may be empty although more follow.
	Changes []Change
	// Cursor is the After of the next batch. It also advances while nothing changes at the path, and so outlasts the
	// cursor of the last change.
	Cursor Cursor
	// End is the end of the log when the batch was read, or Until. No more batches follow if Cursor is not below it.
	End Cursor
}

// Changes iterates over the changes at and below path that the client may read, each once and in commit order. It sees
// every commit acknowledged before the call. Without options.Follow it ends there, and otherwise only with an error,
// such as that of ctx. path need not exist.
func (c *Client) Changes(ctx context.Context, path string, options ChangeOptions) iter.Seq2[Change, error] {
	return func(yield func(Change, error) bool) {
		for ctx, options := ctx, options; ; {
			batch, err := c.ReadChanges(ctx, path, options)
			if err != nil {
				yield(Change{}, cmp.Or(ctx.Err(), err))
				return
			}
			for _, change := range batch.Changes {
				if !yield(change, nil) {
					return
				}
			}
			options.After, options.Since = batch.Cursor, time.Time{}
			if !options.Follow {
				if options.Until = batch.End; batch.Cursor >= batch.End {
					return
				}
			}
		}
	}
}

// GetCursor returns the end of the change log. A program that calls it, lists path, and then reads the changes after
// the cursor misses none.
func (c *Client) GetCursor(ctx context.Context, path string) (Cursor, error) {
	batch, err := c.ReadChanges(ctx, path, ChangeOptions{Since: time.Unix(0, math.MaxInt64)})
	return batch.End, err
}

// ReadChanges is one step of Changes. With options.Follow, it waits for up to 3 seconds if there is no change, and
// for an outage as open files do.
func (c *Client) ReadChanges(ctx context.Context, path string, options ChangeOptions) (ChangeBatch, error) {
	request, err := options.encode(path)
	if err != nil {
		return ChangeBatch{}, err
	}
	var page *protocol.ChangePage
	if options.Follow && options.After != "" {
		ctx, page = c.NewTransferContext(ctx), c.watchChanges(ctx, request)
	}
	if page == nil {
		page, err = catalogclient.Call(ctx, c.catalog, protocol.ListChanges, request)
	}
	batch := ChangeBatch{End: newCursor(protocol.GetChangeRevision(page.GetEndPosition()))}
	for err == nil {
		for _, change := range page.Changes {
			batch.Changes = append(batch.Changes, decodeChange(change))
		}
		revision := protocol.GetChangeRevision(page.Position)
		if protocol.IsRevisionEnd(page.Position) {
			batch.Cursor = newCursor(revision)
			markCommitEnds(batch.Changes)
			return batch, nil
		}
		page, err = catalogclient.Call(ctx, c.catalog, protocol.ListChanges, &protocol.ListChangesRequest{
			Path: request.Path, AfterPosition: &page.Position, EndPosition: protocol.GetRevisionEnd(revision),
		})
	}
	return ChangeBatch{}, c.explainHistoryError(ctx, request.Path, err, "the change log")
}

// watchChanges returns nil after a failure. ListChanges then searches for a working node, or repeats the refusal.
func (c *Client) watchChanges(ctx context.Context, request *protocol.ListChangesRequest) *protocol.ChangePage {
	request.WaitTimeout = int64(watchTimeout)
	page, err := catalogclient.TryLongPoll(ctx, c.catalog, protocol.WatchChanges, request, watchTimeout)
	if err != nil {
		// The next call reports the end of ctx.
		_ = sched.Sleep(ctx, c.options.scheduler, max(watchRetryDelay, errcode.Convert(err).RetryDelay))
	}
	return page
}

// explainHistoryError converts an error of a request for subject, which reads the past at path.
func (c *Client) explainHistoryError(ctx context.Context, path string, err error, subject string) error {
	if errors.Is(err, errcode.Conflict) {
		return &ConflictError{Path: path, Message: err.Error()}
	}
	return c.explainMissingLevel(ctx, err, subject)
}

func (o ChangeOptions) encode(path string) (*protocol.ListChangesRequest, error) {
	if o.After != "" && !o.Since.IsZero() || o.Until != "" && o.Follow {
		return nil, errcode.InvalidArgument.Errorf("the option After excludes Since, and Follow excludes Until")
	}
	path, err := limits.CleanPath(path)
	request := &protocol.ListChangesRequest{Path: path}
	if o.After != "" && err == nil {
		request.AfterPosition = new(uint64)
		*request.AfterPosition, err = o.After.parsePosition()
	}
	if o.Until != "" && err == nil {
		request.EndPosition, err = o.Until.parsePosition()
	}
	if !o.Since.IsZero() {
		// Unlike UnixNano, Sub saturates.
		request.SinceTime = new(int64(o.Since.Sub(time.Unix(0, 0))))
	}
	return request, err
}

func decodeChange(change *protocol.Change) Change {
	return Change{
		Cursor: newCursor(change.Revision), Time: time.Unix(0, change.Time), User: change.User,
		Operation: changeOperations[change.Kind], Path: change.Path, OldPath: change.OldPath,
		Version: Version(change.Version), Type: decodeFileType(change.Type), Size: int64(change.Size), Inode: change.Inode,
		IsRecursive: change.IsRecursive,
	}
}

func markCommitEnds(changes []Change) {
	for index := range changes {
		changes[index].EndsCommit = index == len(changes)-1 || changes[index+1].Cursor != changes[index].Cursor
	}
}
