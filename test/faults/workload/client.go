package workload

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/test/faults/history"
)

// errUnresolved ends the retries of an operation: repeating a commit that may have taken effect could apply it twice.
var errUnresolved = errors.New("commit outcome is unresolved")

// client records the calls of one library client.
type client struct {
	*workload
	index   int
	library *cowstore.Client

	mutex       sync.Mutex
	idleReaders []*reader
}

func (w *workload) formatPath(file history.File) string {
	return fmt.Sprintf("%s/%d", w.directory, file)
}

func (c *client) beginEvent(kind history.Kind, file history.File) history.Event {
	return history.Event{Kind: kind, Client: c.index, File: file, Start: c.record.GetTime()}
}

func (c *client) finishEvent(event history.Event, err error) {
	event.Outcome = classifyError(err)
	if err != nil {
		event.Error = err.Error()
	}
	c.record.AppendEvent(event)
}

// recordLookup records a call that resolves the current version of file.
func (c *client) recordLookup(file history.File, lookup func() (cowstore.FileInfo, error)) (cowstore.FileInfo, error) {
	event := c.beginEvent(history.KindLookup, file)
	info, err := lookup()
	event.Version, event.Size = history.Version(info.Version), info.Size
	c.finishEvent(event, err)
	return info, err
}

var outcomesByError = []struct {
	class   error
	outcome history.Outcome
}{
	{nil, history.OK},
	{cowstore.ErrOutcomeUnknown, history.Unknown},
	{cowstore.ErrLeaseExpired, history.LeaseExpired},
	{cowstore.ErrConflict, history.Conflict},
	{cowstore.ErrAborted, history.Aborted},
	{cowstore.ErrNoQuorum, history.NoQuorum},
	{cowstore.ErrNoSpace, history.NoSpace},
	{cowstore.ErrUnavailable, history.Unavailable},
	{cowstore.ErrOverloaded, history.Overloaded},
	{cowstore.ErrCorrupt, history.Unreadable},
	{fs.ErrNotExist, history.NotFound},
}

// classifyError accepts only the classes that the library documents.
func classifyError(err error) history.Outcome {
	for _, entry := range outcomesByError {
		if errors.Is(err, entry.class) {
			return entry.outcome
		}
	}
	return history.Unexpected
}

func isTransient(err error) bool {
	switch classifyError(err) {
	case history.NoQuorum, history.LeaseExpired, history.NoSpace, history.Unavailable, history.Overloaded,
		history.Aborted, history.Unknown:
		return true
	default:
		return false
	}
}
