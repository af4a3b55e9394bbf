package bridge

import (
	"context"
	"time"

	"github.com/timbrel-animation/cowstore"
)

// change replaces the JSON names that differ in Python.
type change struct {
	Cursor      cowstore.Cursor          `json:"cursor"`
	TimeNs      int64                    `json:"time_ns"`
	User        string                   `json:"user"`
	Operation   cowstore.ChangeOperation `json:"operation"`
	Path        string                   `json:"path"`
	OldPath     string                   `json:"old_path,omitempty"`
	Version     cowstore.Version         `json:"version"`
	Type        cowstore.FileType        `json:"type"`
	Size        int64                    `json:"size"`
	IsRecursive bool                     `json:"is_recursive"`
	EndsCommit  bool                     `json:"ends_commit"`
}

// readChanges keeps no state, so the parent can continue from the cursor in another bridge.
func (s *server) readChanges(ctx context.Context, call *request) (any, error) {
	options := cowstore.ChangeOptions{After: call.After, Until: call.Until, Follow: call.Follow}
	if call.SinceUs != nil {
		options.Since = time.UnixMicro(*call.SinceUs)
	}
	batch, err := s.client.ReadChanges(ctx, call.Path, options)
	changes := make([]change, len(batch.Changes))
	for index, next := range batch.Changes {
		changes[index] = change{
			Cursor: next.Cursor, TimeNs: next.Time.UnixNano(), User: next.User, Operation: next.Operation, Path: next.Path,
			OldPath: next.OldPath, Version: next.Version, Type: next.Type, Size: next.Size, IsRecursive: next.IsRecursive,
			EndsCommit: next.EndsCommit,
		}
	}
	return map[string]any{"changes": changes, "cursor": batch.Cursor, "end": batch.End}, err
}
