package core

import (
	"bytes"
	"fmt"
	"io"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
)

// imageCopier serves this replica's state to others, and fetches theirs.
type imageCopier struct {
	engine *Engine
	// isFetching is true while a task stages an image.
	isFetching bool
	// failure describes the last failed copy until failureExpiry.
	failure       *consensuspb.Obstacle
	failureExpiry time.Duration
}

// OpenImage serves another replica's Environment.FetchImage. complete is called once, and must not block.
func (n *Engine) OpenImage(request *consensuspb.ImageRequest, complete func(*Image, error)) {
	n.images.openImage(request, complete)
}

func (c *imageCopier) openImage(request *consensuspb.ImageRequest, complete func(*Image, error)) {
	n := c.engine
	if !n.storage.mayHaveMember(request.FromName) {
		complete(nil, errcode.PermissionDenied.Errorf("%q may not copy the catalog, because it is not one of its replicas",
			request.FromName))
		return
	}
	if request.IncludeLog && n.storage.contains(position{request.AppliedTerm, request.AppliedIndex}) {
		complete(c.buildImage(request, request.AppliedIndex, nil, io.NopCloser(bytes.NewReader(nil))), nil)
		return
	}
	var (
		index    uint64
		metadata *consensuspb.Metadata
		content  io.ReadCloser
	)
	n.env.Submit(ApplyQueue, Task{
		Run: func() (err error) {
			var encoded []byte
			index, encoded, content = n.config.Machine.OpenSnapshot()
			metadata, err = consensuspb.DecodeMetadata(encoded)
			return err
		},
		Complete: func(err error, _ time.Duration) {
			if err == nil && (index == 0 || !n.storage.contains(position{metadata.AppliedTerm, index})) {
				err = errcode.Unavailable.Errorf("the log of %s does not continue from its snapshot at index=%d",
					n.config.Name, index)
			}
			if err != nil {
				_ = content.Close() // Nothing was read.
				complete(nil, err)
				return
			}
			complete(c.buildImage(request, index, metadata, content), nil)
		},
	})
}

func (c *imageCopier) buildImage(
	request *consensuspb.ImageRequest, baseIndex uint64, metadata *consensuspb.Metadata, snapshot io.ReadCloser,
) *Image {
	n := c.engine
	s := n.storage
	header := &consensuspb.ImageHeader{
		Term: s.state.Term, CommitIndex: s.state.Commit, BaseIndex: baseIndex, SnapshotMetadata: metadata,
	}
	image := &Image{Header: header, Snapshot: snapshot}
	if request.IncludeLog {
		image.Entries = s.getEntries(baseIndex, s.getEnd().index)
	}
	n.peers.getPeer(request.FromAddress).imageIndex = baseIndex + uint64(len(image.Entries))
	return image
}

// fetchImage copies an image from address and stages its snapshot. complete receives nil after a failure.
func (c *imageCopier) fetchImage(address string, includeLog bool, complete func(*Image)) {
	n := c.engine
	request := &consensuspb.ImageRequest{
		FromAddress:  n.config.Address,
		FromName:     n.config.Name,
		IncludeLog:   includeLog,
		AppliedTerm:  n.storage.applied.term,
		AppliedIndex: n.storage.applied.index,
	}
	c.isFetching = true
	var image *Image
	n.env.Submit(TransferQueue, Task{
		Run: func() (err error) {
			if image, err = n.env.FetchImage(address, request); err != nil {
				return err
			}
			defer image.Snapshot.Close()
			if image.Header.SnapshotMetadata == nil {
				return nil
			}
			return n.config.Machine.StageSnapshot(image.Snapshot)
		},
		Complete: func(err error, _ time.Duration) {
			c.isFetching, c.failureExpiry = false, 0
			if err != nil {
				n.config.Logger.Warn("cannot copy the catalog", "source", address, "error", err)
				image, c.failureExpiry = nil, n.env.Now()+upTimeout
				c.failure = &consensuspb.Obstacle{
					Description: fmt.Sprintf("because it cannot copy the catalog from %s: %q", address, err.Error()),
					Remedy:      "correct that cause, and check that `cowstore catalog ls` has the name in its node.toml",
				}
			}
			complete(image)
		},
	})
}

// fetchSnapshot handles a MsgSnap, which has no data. Raft sees the message once a snapshot is staged, with the
// position of that snapshot.
func (c *imageCopier) fetchSnapshot(leader *peer, message *raftpb.Message) {
	n := c.engine
	n.processReady()
	isInstalling := n.applier.baseIndex > n.storage.applied.index
	if c.isFetching || isInstalling || message.GetTerm() < n.state.Term {
		return
	}
	if message.GetSnapshot().GetMetadata().GetIndex() <= n.state.Commit {
		assertNoError(n.raft.Step(message)) // Raft ignores the snapshot, and reports its commit index.
		return
	}
	c.fetchImage(leader.address, false, func(image *Image) {
		// After a change of term, the source's state may no longer be a prefix of the log that it had as leader.
		if image == nil || n.raft == nil || image.Header.Term != message.GetTerm() {
			return
		}
		metadata := image.Header.SnapshotMetadata
		snapshot := position{metadata.AppliedTerm, image.Header.BaseIndex}.buildSnapshot(metadata.Membership)
		snapshot.Data = consensuspb.MustMarshal(metadata)
		assertNoError(n.raft.Step(&raftpb.Message{
			Type: message.Type, From: message.From, To: message.To, Term: message.Term, Snapshot: snapshot,
		}))
		n.processReady()
	})
}

// retrySnapshots makes Raft repeat each unanswered MsgSnap. A follower that is still fetching ignores the repetition.
func (c *imageCopier) retrySnapshots() {
	n := c.engine
	for _, member := range n.storage.membership.Members {
		n.raft.ReportSnapshot(member.RaftId, raft.SnapshotFailure)
	}
}

// ListCommands returns the command of each durable entry after baseIndex, whether it is committed or not. It is refused
// while this replica has a leader. It ends before the first entry that starts show to have been overwritten.
// filler replaces each empty command that is not the first of its term.
func (n *Engine) ListCommands(baseIndex uint64, filler []byte, starts ...*protocol.TermStart) ([][]byte, error) {
	if n.election.leaderID != raft.None {
		return nil, errcode.Conflict.Errorf("catalog replica %s has a leader: run the command again", n.config.Name)
	}
	if baseIndex < n.storage.getBaseIndex() {
		return nil, errcode.Unavailable.Errorf("the log of %s no longer has index=%d", n.config.Name, baseIndex+1)
	}
	entries := n.storage.getEntries(baseIndex, n.storage.getEnd().index)
	commands, _ := splitEntries(dropOverwrittenEntries(entries, starts), nil)
	for offset, command := range commands {
		previousTerm, err := n.storage.Term(baseIndex + uint64(offset))
		assertNoError(err)
		if len(command) == 0 && previousTerm == entries[offset].GetTerm() {
			commands[offset] = filler
		}
	}
	return commands, nil
}
