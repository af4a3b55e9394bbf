package operations_test

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore"
	"github.com/timbrel-animation/cowstore/internal/catalog/consensus/raftlog"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace"
	"github.com/timbrel-animation/cowstore/internal/catalog/namespace/catalogpb"
	catalogserver "github.com/timbrel-animation/cowstore/internal/catalog/server"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/gcpb"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

const (
	recordedLogSuffix = ".log.json.gz"

	beginCycleID   = 64
	abandonCycleID = 72
	trimAuditLogID = 154
	indexChangesID = 200
	// recordVerificationID has an effect only after a restore, which is not a log entry. TestStoredFormats covers it.
	recordVerificationID = 71
	// prepareCommitID never has an effect.
	prepareCommitID = 232
)

// recordedEntry is a command of a catalog's log, and the hash of the state that the recording release derived from it.
type recordedEntry struct {
	Index     uint64
	Command   []byte
	StateHash string
}

// Replicas of two releases apply the same entries during an upgrade, so the effect of a released entry
// must never change.
func TestRecordedLogs(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join(archiveDirectory, "*"+recordedLogSuffix))
	require.NoError(t, err)
	// The entries of a level may change until its release, so until then each run records its own log.
	if *newArchiveName != "" || len(paths) < int(feature.SupportedLevel) {
		path := filepath.Join(t.TempDir(), "unreleased"+recordedLogSuffix)
		if *newArchiveName != "" {
			path = filepath.Join(archiveDirectory, *newArchiveName+recordedLogSuffix)
		}
		options := clustertest.NewOptions("retention=0")
		options.BlockServerCount, options.ProxyCount = 4, 1
		writeRecordedLog(t, path, replayEntries(t, startFixtureWithOptions(t, options).recordEntries()))
		paths = append(paths, path)
	}
	var hasChangedState [math.MaxUint8 + 1]bool
	for _, path := range paths {
		expected := readRecordedLog(t, path)
		for offset, entry := range replayEntries(t, expected) {
			require.Equal(t, expected[offset].StateHash, entry.StateHash,
				"%s: command id=%d at index=%d has another effect than when it was recorded. Put the new behavior "+
					"behind a new feature level",
				path, entry.Command[0], entry.Index)
			if offset == 0 || entry.StateHash != expected[offset-1].StateHash {
				hasChangedState[entry.Command[0]] = true
			}
		}
	}
	machine := openEmptyMachine(t)
	for id, isCovered := range hasChangedState {
		if !isCovered && id != recordVerificationID && id != prepareCommitID {
			// Register panics for an ID that is in use.
			require.NotPanics(t, func() {
				state.NewCommand[protocol.Empty, protocol.Empty](uint8(id), "Unused").Register(machine, nil)
			},
				"command id=%d changes the state in no recorded log: extend runEveryCommand", id)
		}
	}
}

func openEmptyMachine(t *testing.T) *state.Machine {
	machine, err := state.Open(state.Options{FS: vfs.NewMem(), Directory: "state"})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, machine.Close()) })
	catalogserver.RegisterCommands(machine)
	return machine
}

// replayEntries returns entries with the hashes that this build derives.
func replayEntries(t *testing.T, entries []recordedEntry) (replayed []recordedEntry) {
	machine := openEmptyMachine(t)
	for _, entry := range entries {
		machine.Apply(entry.Index, [][]byte{entry.Command}, nil)
		machine.Rewrite(entry.Index, machine.SaveCheckpoint)
		checkpoint := machine.TakeCheckpoint(entry.Index)
		digest, _ := checkpoint.HashRange(nil, math.MaxInt)
		checkpoint.Close()
		entry.StateHash = fmt.Sprintf("%.8x", digest)
		replayed = append(replayed, entry)
	}
	return replayed
}

func readRecordedLog(t *testing.T, path string) (entries []recordedEntry) {
	input, err := gzip.NewReader(strings.NewReader(readText(t, path)))
	require.NoError(t, err)
	require.NoError(t, json.NewDecoder(input).Decode(&entries))
	return entries
}

func writeRecordedLog(t *testing.T, path string, entries []recordedEntry) {
	var content bytes.Buffer
	output := gzip.NewWriter(&content)
	require.NoError(t, errors.Join(json.NewEncoder(output).Encode(entries), output.Close()))
	require.NoError(t, os.WriteFile(path, content.Bytes(), 0o644))
}

// recordingLog captures the commands that `cowstore init` applies before there is a Raft log.
type recordingLog struct {
	state.Log
	entries []recordedEntry
}

func (l *recordingLog) Propose(ctx context.Context, command []byte) (any, error) {
	l.entries = append(l.entries, recordedEntry{Index: uint64(len(l.entries) + 1), Command: command})
	return l.Log.Propose(ctx, command)
}

// recordEntries runs every kind of command, kills the leader and returns its log.
func (f *fixture) recordEntries() []recordedEntry {
	machine := openEmptyMachine(f.t)
	recording := &recordingLog{Log: state.NewLocalLog(machine)}
	initial := settings.Decode(callCatalog(f, protocol.GetSettings, &protocol.Empty{}))
	require.NoError(f.t, namespace.Initialize(f.t.Context(), state.NewDatabase(machine, recording), initial))

	f.runEveryCommand()
	leader := f.loadReplicaConfig(callCatalog(f, protocol.GetStatus, &protocol.Empty{}).Leader)
	require.NoError(f.t, f.KillNode(f.t.Context(), leader.Name))
	log, contents, err := raftlog.Open(raftlog.Options{
		FS: vfs.Default, Directory: filepath.Join(leader.DataDirectory, "raft"),
		MarkerFS: vfs.NewMem(), Owner: raftlog.NewOwner(leader.ClusterID, leader.Name), SegmentSize: 1 << 20,
	})
	require.NoError(f.t, err)
	defer log.Close()
	require.LessOrEqual(f.t, contents.FirstIndex, uint64(len(recording.entries)+2), "the log was truncated")
	for _, entry := range contents.Entries {
		if entry.GetType() == raftpb.EntryNormal && len(entry.Data) > 0 {
			recording.entries = append(recording.entries, recordedEntry{Index: entry.GetIndex(), Command: entry.Data})
		}
	}
	return appendChangeIndex(f.t, appendAuditTrim(f.t, insertAbandonment(f.t, recording.entries)))
}

func (f *fixture) runEveryCommand() {
	directory := f.t.TempDir()
	require.NoError(f.t, os.WriteFile(directory+"/patch", []byte("patch"), 0o600))
	replacer := strings.NewReplacer("DIRECTORY", directory, "VERSION", fmt.Sprint(f.putFile("/show/a", 40)))
	runCommands := func(commandLines ...string) {
		for _, commandLine := range commandLines {
			f.MustRun(f.t, strings.Fields(replacer.Replace(commandLine))...)
		}
	}
	client := f.Dial(f.t)
	pinned, err := client.Open(f.t.Context(), "/show/a")
	require.NoError(f.t, err)
	defer pinned.Close()
	lock, err := client.Lock(f.t.Context(), "/show/a", cowstore.LockExclusive)
	require.NoError(f.t, err)
	require.NoError(f.t, lock.Close())
	expiring := callCatalog(f, protocol.OpenLease, &protocol.ClientInfo{})
	transaction, _ := block.LeaseID(expiring.Lease).Transactions()
	f.MustFail(f.t, exitRefused, "resolve", fmt.Sprint(uint64(transaction)))
	f.MustFail(f.t, exitRefused, "resolve", "1-1")
	runCommands(
		"config set retention=1h", "user add alice --output DIRECTORY/alice.toml",
		"grant alice write /show", "quota set /show 1GiB",
		"clone /show/a /show/b --config DIRECTORY/alice.toml", "grant alice read /show", "user revoke alice",
		"patch /show/a --write 0=DIRECTORY/patch", "patch /show/a --write 1MiB=DIRECTORY/patch --merge --if-version VERSION",
		"mkdir /show/empty", "clone -r /show /copy",
		"mv /show/b /show/a --force", "rm -r /copy", "restore -r /copy", "rm /copy/a",
		"clone -r /show /tree",
	)
	_, err = client.Update(f.t.Context(), func(staged *cowstore.Transaction) (err error) {
		for count := 0; count <= 1000 && err == nil; count++ {
			err = staged.Mkdir("/staged", cowstore.Force())
		}
		return err
	})
	require.NoError(f.t, err)
	for _, path := range []string{"/tree/a", "/tree/empty", "/tree"} {
		_, err := client.Update(f.t.Context(), func(removal *cowstore.Transaction) error { return removal.Remove(path) })
		require.NoError(f.t, err)
	}
	runCommands(
		"snapshot create /copy kept", "snapshot create /copy removed", "snapshot rm /copy removed",
		"restore -r /copy --snapshot kept", "snapshot schedule /copy --interval 1d --keep 1",
		"restore -r /tree", "purge /copy", "gc pause", "gc run --dry-run", "gc resume",
		"catalog backup-schedule --directory DIRECTORY", "config set retention=0 --force",
	)
	require.Eventually(f.t, func() bool { return strings.Contains(f.MustRun(f.t, "snapshot", "ls"), "by rotation") },
		clustertest.Timeout, clustertest.Timeout/1000)
	f.MustFail(f.t, exitConflict, "mv", "/show/a", "/copy/b")
	require.NoError(f.t, f.StopNode(f.t.Context(), "proxy-1"))
	runCommands("proxy remove proxy-1")
	server := f.listNodes(blockServerRole)[0]
	f.killNodes(server)
	f.WaitUntil(f.t, func(status *protocol.ClusterStatus) bool { return !status.Healthy })
	f.WaitUntil(f.t, func(status *protocol.ClusterStatus) bool { return status.UnderReplicatedBlocks == 0 })
	f.startNodes(server)
	f.putFile("/deleted", 4)
	var stores []struct{ ID string }
	f.RunJSON(f.t, &stores, "store", "ls", server.Name)
	runCommands("store drain "+stores[0].ID+" --no-wait", "store drain "+stores[0].ID+" --cancel")
	runCommands("server maintenance "+server.Name+" --for 1h --wait", "server maintenance "+server.Name+" --end")
	runCommands("repair pause", "repair limit 1GB", "repair resume", "verify --start")
	runCommands("server drain "+server.Name, "rm /deleted")
	waitUntil(f.t, "blocks are freed", func() bool { return f.getGCStatus().FreedBytes >= 12*clustertest.BlockSize })
	show, err := client.Stat(f.t.Context(), "/show")
	require.NoError(f.t, err)
	cache := client.NewDirectoryCache(nil)
	defer cache.Close()
	waitUntil(f.t, "/show is cached", func() bool {
		cached, _ := cache.Stat(f.t.Context(), show.Inode, "a")
		return cached.WriteAccess.IsUnknown
	})
	runCommands("mkdir /show/declined", "gc run --wait")
}

// insertAbandonment abandons the last cycle right after it began.
// A running cluster does that only with differing replicas.
func insertAbandonment(t *testing.T, entries []recordedEntry) []recordedEntry {
	for entries[len(entries)-1].Command[0] != beginCycleID {
		entries = entries[:len(entries)-1]
	}
	begin := &gcpb.BeginCycle{}
	require.NoError(t, proto.Unmarshal(entries[len(entries)-1].Command[1:], begin))
	return appendCommand(t, entries, abandonCycleID, begin.Id)
}

// appendAuditTrim adds the command that a leader proposes only after thousands of audit records.
func appendAuditTrim(t *testing.T, entries []recordedEntry) []recordedEntry {
	trimmed := &protocol.AuditSequenceList{ArchivedEnd: 50}
	for sequence := uint64(1); sequence < 100; sequence += 2 {
		trimmed.Sequences = append(trimmed.Sequences, sequence)
	}
	return appendCommand(t, entries, trimAuditLogID, trimmed)
}

// appendChangeIndex adds the command that a leader proposes only after hundreds of changes.
func appendChangeIndex(t *testing.T, entries []recordedEntry) []recordedEntry {
	return appendCommand(t, entries, indexChangesID, &catalogpb.IndexChanges{
		EndPosition: 1,
		Rows:        []*catalogpb.ChangeIndexRow{{Keys: []uint32{0}, PostingEnds: []uint32{1}, Postings: []byte{1}}},
	})
}

func appendCommand(t *testing.T, entries []recordedEntry, id byte, request proto.Message) []recordedEntry {
	command, err := proto.MarshalOptions{}.MarshalAppend([]byte{id}, request)
	require.NoError(t, err)
	return append(entries, recordedEntry{Index: entries[len(entries)-1].Index + 1, Command: command})
}
