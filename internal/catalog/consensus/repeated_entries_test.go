package consensus

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/consensuspb"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/core"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

var largeCommand = bytes.Repeat([]byte{20}, 1<<20)

// referenceLink has the two ends of one connection.
type referenceLink struct {
	level            feature.Level
	sender, receiver previousEntry
}

func newAppend(firstIndex uint64, commands ...[]byte) *raftpb.Message {
	message := &raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: new(uint64(3)), Index: new(firstIndex - 1)}
	for offset, command := range commands {
		message.Entries = append(message.Entries,
			&raftpb.Entry{Term: new(uint64(3)), Index: new(firstIndex + uint64(offset)), Data: command})
	}
	return message
}

// encodeMessage returns what the network carries.
func (l *referenceLink) encodeMessage(message *raftpb.Message) *raftpb.Message {
	header := &consensuspb.Header{FeatureLevel: new(l.level.Encode())}
	var sent packet
	sent.addEnvelope(core.Envelope{Header: header, Message: message})
	return proto.CloneOf(l.sender.insertReferences(sent).messages[0])
}

// requireDelivery returns the size of message on the network.
func (l *referenceLink) requireDelivery(t *testing.T, message *raftpb.Message) (size int) {
	expected, received := proto.CloneOf(message), l.encodeMessage(message)
	size = proto.Size(received)
	l.receiver.resolveReferences(received)
	require.True(t, proto.Equal(expected, received))
	require.True(t, proto.Equal(expected, message), "the sender's log was modified")
	return size
}

func TestAnnouncedCommandCrossesALinkOnce(t *testing.T) {
	announcement := append([]byte{231}, largeCommand...)
	link := &referenceLink{level: feature.Level3}
	require.Greater(t, link.requireDelivery(t, newAppend(5, announcement)), len(largeCommand))
	require.Less(t, link.requireDelivery(t, newAppend(6, largeCommand, []byte{1})), 100)
	require.Less(t, link.requireDelivery(t, newAppend(8, announcement, largeCommand)), len(announcement)+100)

	link = &referenceLink{level: feature.Level2}
	require.Greater(t, link.requireDelivery(t, newAppend(5, announcement, largeCommand)), 2*len(largeCommand))
}

func TestReferenceToALostEntryIsDroppedAndSentAgainWhole(t *testing.T) {
	for _, isOtherEntryKnown := range []bool{false, true} {
		link := &referenceLink{level: feature.Level3}
		if isOtherEntryKnown {
			link.receiver.resolveReferences(newAppend(5, make([]byte, len(largeCommand)+1)))
		}
		link.encodeMessage(newAppend(5, append([]byte{231}, largeCommand...)))
		received := link.encodeMessage(newAppend(6, largeCommand, []byte{1}))
		link.receiver.resolveReferences(received)
		require.Empty(t, received.Entries)
		require.Greater(t, link.requireDelivery(t, newAppend(6, largeCommand)), len(largeCommand))
	}
}
