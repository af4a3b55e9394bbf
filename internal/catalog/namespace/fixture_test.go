package namespace

import (
	"context"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/base/sched"
	"github.com/timbrel-animation/cowstore/internal/catalog/access"
	"github.com/timbrel-animation/cowstore/internal/catalog/access/accesstest"
	"github.com/timbrel-animation/cowstore/internal/catalog/state"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/feature"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/model/settings"
	"github.com/timbrel-animation/cowstore/internal/network/auth"
)

// The fixture's settings, in epochs.
const (
	retentionEpochs = 3
	leaseEpochs     = 20
	// purgeEpochs suffices to purge a superseded version if every lease renews in each epoch.
	purgeEpochs = retentionEpochs + 3
)

// testingT is the part of testing.TB that rapid.T shares.
type testingT interface {
	require.TestingT
	Cleanup(func())
	Context() context.Context
	Helper()
}

// fixture is an unreplicated catalog whose epoch the test advances.
type fixture struct {
	*Service
	t       testingT
	log     *interceptingLog
	machine *state.Machine
}

// interceptingLog calls beforePropose, if it is set, before each proposal. Its error fails the proposal.
type interceptingLog struct {
	state.Log
	beforePropose func(command []byte) error
}

func (l *interceptingLog) Propose(ctx context.Context, command []byte) (any, error) {
	if l.beforePropose != nil {
		if err := l.beforePropose(command); err != nil {
			return nil, err
		}
	}
	if ctx.Err() != nil {
		return nil, errcode.NoQuorum.Errorf("propose: %w", ctx.Err())
	}
	return l.Log.Propose(ctx, command)
}

func newFixture(t testingT, assignments ...string) *fixture {
	return newFixtureAtLevel(t, feature.SupportedLevel, assignments...)
}

func newFixtureAtLevel(t testingT, level feature.Level, assignments ...string) *fixture {
	return openFixture(t, level, state.Options{FS: vfs.NewMem(), Directory: "state", CacheSize: 16 << 20}, assignments...)
}

func openFixture(t testingT, level feature.Level, options state.Options, assignments ...string) *fixture {
	machine, err := state.Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, machine.Close()) })
	RegisterCommands(machine)
	access.RegisterCommands(machine)
	log := &interceptingLog{Log: state.NewLocalLog(machine)}
	database := state.NewDatabase(machine, log)
	initial, err := settings.New(append([]string{"epoch_interval=1m", "retention=3m", "lease_ttl=20m"}, assignments...))
	require.NoError(t, err)
	_, err = initializeCommand.Propose(t.Context(), database, initial.Encode())
	require.NoError(t, err)
	require.NoError(t, database.RaiseLevel(t.Context(), level))
	return &fixture{t: t, log: log, machine: machine, Service: NewService(Options{
		Scheduler:             sched.System,
		Database:              database,
		Logger:                slog.New(slog.DiscardHandler),
		TokenKey:              auth.LeaseTokenKey("test key"),
		GetWritablePartitions: func() *protocol.WritablePartitions { return &protocol.WritablePartitions{} },
	})}
}

func (f *fixture) readLocal(read func(state.Reader)) { require.NoError(f.t, f.Service.readLocal(read)) }

// query returns the result of read on the fixture's state.
func query[Result any](f *fixture, read func(state.Reader) Result) (result Result) {
	f.readLocal(func(reader state.Reader) { result = read(reader) })
	return result
}

func countRows[Row any](f *fixture, table state.Table[Row]) int {
	return query(f, func(reader state.Reader) (rowCount int) {
		for range table.Scan(reader, nil, nil) {
			rowCount++
		}
		return rowCount
	})
}

// advanceEpochs does the leader's work for epochCount epochs. renewingClients renew after each.
func (f *fixture) advanceEpochs(epochCount int, renewingClients ...*client) {
	for range epochCount {
		require.NoError(f.t, f.advanceEpoch(f.t.Context(), query(f, GetEpoch)))
		require.NoError(f.t, f.runDueTasks(f.t.Context(), func(uint64) int { return 1 }))
		for _, renewing := range renewingClients {
			renewing.renewLease(&protocol.RenewLeaseRequest{})
		}
	}
}

func (f *fixture) isPurged(file *protocol.FileInfo) bool {
	return query(f, func(reader state.Reader) bool { return GetVersionRoot(reader, file.Version) == nil })
}

func (f *fixture) isClosed(transaction uint64) bool {
	closed := query(f, GetFrontier)
	return closed.Contains(block.TransactionID(transaction))
}

// requireEmptyNamespace checks that only the root directory has a row.
func (f *fixture) requireEmptyNamespace() {
	f.t.Helper()
	require.Equal(f.t, 1, countRows(f, entries))
	require.LessOrEqual(f.t, countRows(f, directoryUsage), 1)
	require.Zero(f.t, countRows(f, trash))
	require.Zero(f.t, countRows(f, locations))
	require.Zero(f.t, countRows(f, versions))
	require.Zero(f.t, countRows(f, versionRoots))
	require.Zero(f.t, countRows(f, directoryClones))
	require.Zero(f.t, countRows(f, purgeQueue.tasks))
	require.Zero(f.t, countRows(f, releaseQueue.tasks))
	require.Zero(f.t, countRows(f, pastEntries))
	require.Zero(f.t, countRows(f, pastLocations))
	require.Zero(f.t, countRows(f, changeRecords))
	require.Zero(f.t, countRows(f, changeIndex))
	require.Zero(f.t, countRows(f, quotaTurnover))
	f.requireNoSnapshotRows()
}

// client is a user with one lease.
type client struct {
	*fixture
	ctx             context.Context
	lease, sequence uint64
	nextTransaction uint64
	pinnedVersions  []uint64
}

func (f *fixture) newClient(user string) *client {
	peer, err := accesstest.AddWriter(f.options.Database, user)
	require.NoError(f.t, err)
	return f.openClient(rpc.WithPeer(f.t.Context(), peer))
}

// openClient opens a lease for ctx's peer.
func (f *fixture) openClient(ctx context.Context) *client {
	grant, err := f.OpenLease(ctx, nil)
	require.NoError(f.t, err)
	first, _ := block.LeaseID(grant.Lease).Transactions()
	return &client{fixture: f, ctx: ctx, lease: grant.Lease, nextTransaction: uint64(first)}
}

// renewLease fills in the unset fields of request and sends it.
func (c *client) renewLease(request *protocol.RenewLeaseRequest) *protocol.RenewLeaseResponse {
	c.sequence++
	complete := &protocol.RenewLeaseRequest{
		Lease: c.lease, Sequence: c.sequence, ObservedEpoch: query(c.fixture, GetEpoch), PinnedVersions: c.pinnedVersions,
	}
	proto.Merge(complete, request)
	response, err := c.RenewLease(c.ctx, complete)
	require.NoError(c.t, err)
	return response
}

func (c *client) newAttempt() *protocol.Attempt {
	c.nextTransaction++
	return &protocol.Attempt{Transaction: c.nextTransaction - 1}
}

// newCommit starts a transaction and assigns it to the blocks and the new families of operations.
func (c *client) newCommit(operations ...*protocol.Operation) *protocol.CommitRequest {
	attempt := c.newAttempt()
	for index, operation := range operations {
		if write := operation.GetWrite(); write != nil {
			id := block.ID{Transaction: block.TransactionID(attempt.Transaction), Sequence: uint32(index), Partition: 1}
			write.Root.Pointer = block.NewPointer(id, []byte(id.String())).Encode()
			if write.Root.Family == 0 {
				write.Root.Family = attempt.Transaction
			}
		}
	}
	return &protocol.CommitRequest{Attempt: attempt, Operations: operations}
}

func (c *client) sendCommit(request *protocol.CommitRequest) *protocol.CommitResult {
	c.t.Helper()
	result, err := c.Commit(c.ctx, request)
	require.NoError(c.t, err)
	return result
}

// requireCommit returns the entry of the last operation.
func (c *client) requireCommit(operations ...*protocol.Operation) *protocol.FileInfo {
	c.t.Helper()
	result := c.sendCommit(c.newCommit(operations...))
	require.NoError(c.t, result.Refusal.Decode())
	return result.Files[len(operations)-1]
}

func (c *client) requireRefusal(expected errcode.Code, operations ...*protocol.Operation) *protocol.CommitResult {
	c.t.Helper()
	result := c.sendCommit(c.newCommit(operations...))
	require.ErrorIs(c.t, result.Refusal.Decode(), expected)
	return result
}

func (c *client) resolveTransaction(request *protocol.CommitRequest) (*protocol.CommitResult, error) {
	return c.ResolveTransaction(c.ctx, &protocol.ResolveTransactionRequest{Transaction: request.Attempt.Transaction})
}

// lookupFile returns nil if the path or the version is not found.
func (c *client) lookupFile(path string, version uint64) *protocol.FileInfo {
	response, err := c.Lookup(c.ctx, &protocol.LookupRequest{Path: path, Version: version})
	if err != nil {
		require.ErrorIs(c.t, err, errcode.NotFound)
	}
	return response.GetFile()
}

// listPages returns every page of a directory or a history, or nil if the path is not found.
func (c *client) listPages(
	list func(context.Context, *protocol.ListRequest) (*protocol.ListResponse, error), path string,
) []*protocol.FileInfo {
	var files []*protocol.FileInfo
	request := &protocol.ListRequest{Path: path}
	for {
		page, err := list(c.ctx, request)
		if err != nil {
			require.ErrorIs(c.t, err, errcode.NotFound)
		}
		files, request.PageToken = append(files, page.GetFiles()...), page.GetNextPageToken()
		if len(request.PageToken) == 0 {
			return files
		}
	}
}

// listHistorySizes returns the size of each version of path. Tests identify a content by its size.
func (c *client) listHistorySizes(path string) []uint64 {
	var sizes []uint64
	for _, file := range c.listPages(c.ListHistory, path) {
		sizes = append(sizes, file.Root.GetSize())
	}
	return sizes
}

func requireEqualMessages(t testingT, expected, actual proto.Message) {
	t.Helper()
	require.True(t, proto.Equal(expected, actual), "expected %v, actual %v", expected, actual)
}

func newCreate(path string, size uint64) *protocol.Operation {
	root := &protocol.Root{Size: size, BlockSize: 64 << 10, Fanout: 256}
	return &protocol.Operation{Path: path, Kind: &protocol.Operation_Write{Write: &protocol.WriteFile{Root: root}}}
}

// newPatch returns a strict write that derives from base. If path is not base's, it must be absent.
func newPatch(path string, base *protocol.FileInfo, size uint64) *protocol.Operation {
	operation := newCreate(path, size)
	operation.GetWrite().Root.Family, operation.GetWrite().BaseVersion = base.Root.Family, base.Version
	if path == base.Path {
		return withVersion(base.Version, operation)
	}
	return operation
}

func newClone(source, path string, version uint64) *protocol.Operation {
	return &protocol.Operation{
		Path: path, Kind: &protocol.Operation_Clone{Clone: &protocol.CloneFile{SourcePath: source, SourceVersion: version}},
	}
}

func newRename(source, path string) *protocol.Operation {
	return &protocol.Operation{Path: path, Kind: &protocol.Operation_Rename{Rename: &protocol.Rename{SourcePath: source}}}
}

func newRemove(path string, recursive bool) *protocol.Operation {
	return &protocol.Operation{
		Path: path, Kind: &protocol.Operation_Remove{Remove: &protocol.Remove{Recursive: recursive}},
	}
}

func newRestore(path string, version uint64) *protocol.Operation {
	return &protocol.Operation{
		Path: path, Kind: &protocol.Operation_Restore{Restore: &protocol.Restore{Version: version, Recursive: true}},
	}
}

func newMakeDirectory(path string) *protocol.Operation {
	return &protocol.Operation{Path: path, Kind: &protocol.Operation_MakeDirectory{MakeDirectory: &protocol.Empty{}}}
}

func newMakeSymlink(path, target string) *protocol.Operation {
	return &protocol.Operation{
		Path: path, Kind: &protocol.Operation_MakeSymlink{MakeSymlink: &protocol.MakeSymlink{Target: target}},
	}
}

func newSetAttributes(path string, changes *protocol.AttributeChanges) *protocol.Operation {
	return &protocol.Operation{
		Path: path, Attributes: changes, Kind: &protocol.Operation_SetAttributes{SetAttributes: &protocol.Empty{}},
	}
}

func withForce(operation *protocol.Operation) *protocol.Operation {
	operation.Precondition = &protocol.Precondition{Force: true}
	return operation
}

func withVersion(version uint64, operation *protocol.Operation) *protocol.Operation {
	operation.Precondition = &protocol.Precondition{Version: version}
	return operation
}
