package consensus

import (
	"bytes"
	"hash/crc32"
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/timbrel-animation/cowstore/internal/model/feature"
)

// A large command follows its announcement, which has the same bytes after the first. On the network, from feature
// level 3 on, the second entry is only a reference to the first. Raft and the log never see a reference.
const (
	minReferencedSize = 64 << 10
	// referenceEntryType is no type of Raft's. The data of such an entry is the CRC32C of what it stands for.
	referenceEntryType raftpb.EntryType = 100
)

var referenceChecksumTable = crc32.MakeTable(crc32.Castagnoli)

// previousEntry has the last entry that one link has carried, if that was large.
type previousEntry struct {
	mutex sync.Mutex
	entry *raftpb.Entry
}

// advanceTo returns the data that entry has if it repeats the previous one, or nil.
func (p *previousEntry) advanceTo(entry *raftpb.Entry) (repeatedData []byte) {
	previous := p.entry
	if p.entry = nil; len(entry.Data) > minReferencedSize {
		p.entry = entry
	}
	if previous == nil || previous.GetTerm() != entry.GetTerm() || previous.GetIndex()+1 != entry.GetIndex() {
		return nil
	}
	return previous.Data[1:]
}

func encodeReference(data []byte) []byte {
	return protowire.AppendFixed32(nil, crc32.Checksum(data, referenceChecksumTable))
}

// insertReferences returns sent, whose messages it does not modify, with references for its repeated entries. An entry
// that Raft sends again without its predecessor stays whole.
func (p *previousEntry) insertReferences(sent packet) packet {
	if feature.Decode(sent.header.GetFeatureLevel()) < feature.Level3 {
		return sent
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for messageIndex, message := range sent.messages {
		for entryIndex, entry := range message.GetEntries() {
			if message.GetType() != raftpb.MsgApp {
				break
			}
			if data := p.advanceTo(entry); data == nil || entry.GetType() != raftpb.EntryNormal ||
				!bytes.Equal(data, entry.Data) {
				continue
			}
			if sent.messages[messageIndex] == message {
				sent.messages = slices.Clone(sent.messages)
				sent.messages[messageIndex] = &raftpb.Message{
					Type: message.Type, To: message.To, From: message.From, Term: message.Term, LogTerm: message.LogTerm,
					Index: message.Index, Commit: message.Commit, Entries: slices.Clone(message.Entries),
				}
			}
			sent.messages[messageIndex].Entries[entryIndex] = &raftpb.Entry{
				Type: referenceEntryType.Enum(), Term: entry.Term, Index: entry.Index, Data: encodeReference(entry.Data),
			}
			sent.entriesSize -= len(entry.Data)
			p.entry = nil
		}
	}
	return sent
}

// resolveReferences modifies a received message, which may be nil. It ends an append before a reference to an entry
// that was lost, so that Raft sends the rest again.
func (p *previousEntry) resolveReferences(message *raftpb.Message) {
	if message.GetType() != raftpb.MsgApp {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index, entry := range message.Entries {
		data := p.advanceTo(entry)
		if entry.GetType() != referenceEntryType {
			continue
		}
		if data == nil || !bytes.Equal(entry.Data, encodeReference(data)) {
			message.Entries = message.Entries[:index]
			return
		}
		entry.Type, entry.Data = nil, data
	}
}
