package access_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/model/block"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

func TestUserCannotReachAnotherShow(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, newOptions())
	owner, other := addUser(t, cluster, "owner", "/shows/secret"), addUser(t, cluster, "other", "/shows/open")
	local := writeLocalFile(t, 2)
	owner.runCommand(0, "put", local, "/shows/secret/scene")
	other.runCommand(0, "put", local, "/shows/open/scene")
	other.runCommand(0, "patch", "/shows/open/scene", "--write", "1="+local, "--merge")

	for _, line := range []string{
		"get /shows/secret/scene -", "stat /shows/secret/scene", "stat /shows/secret/absent", "ls /shows/secret",
		"du /shows/secret",
		"history /shows/secret/scene", "restore /shows/secret/scene", "diff /shows/open/scene /shows/secret/scene",
		"clone /shows/secret/scene /shows/open/copy", "clone -r /shows /shows/open/copy",
		"mv /shows/secret/scene /shows/open/copy",
		"clone --force /shows/open/scene /shows/secret/scene", "mv --force /shows/open/scene /shows/secret/scene",
		"rm /shows/secret/scene", "rm -r /shows", "mkdir /shows/opened", "patch /shows/secret/scene --truncate 0",
		"verify", "audit", "user ls", "grant other write /", "quota set / 1", "gc pause", "config set retention=1h",
	} {
		other.runCommand(exitRefused, strings.Fields(line)...)
	}
	listing := other.runCommand(0, "ls", "-r", "/").Stdout
	require.Contains(t, listing, "open/scene")
	require.NotContains(t, listing, "secret")

	requireIdentifiersAreUseless(t, owner, other)

	cluster.MustRun(t, "grant", "other", "read", "/shows/secret")
	other.runCommand(0, "patch", "/shows/secret/scene", "--truncate", "1", "--to", "/shows/open/copy")
	other.runCommand(exitRefused, "patch", "/shows/secret/scene", "--truncate", "1", "--merge")
	cluster.MustRun(t, "grant", "other", "none", "/shows/secret")
	other.runCommand(exitRefused, "get", "/shows/secret/scene", "-")
	require.Len(t, owner.runCommand(0, "get", "/shows/secret/scene", "-").Stdout, 2*blockSize)
}

// requireIdentifiersAreUseless gives other the version, block, lease and transaction IDs of owner.
func requireIdentifiersAreUseless(t *testing.T, owner, other *user) {
	file, address, request := owner.locateRoot("/shows/secret/scene")
	attempt, lease := other.beginAttempt()
	requireDenied(other, protocol.Lookup, &protocol.LookupRequest{Path: file.Path, Version: file.Version})
	requireDenied(other, protocol.WaitForTurn, &protocol.WaitForTurnRequest{Path: file.Path})
	requireDenied(other, protocol.Commit, newWrite(attempt, "/shows/open/copy", file.Root, file.Version))
	for _, path := range []string{file.Path, "/shows/secret", "/shows/open/scene"} {
		attempt.Number++
		requireDenied(other, protocol.Merge, &protocol.MergeRequest{Attempt: attempt, Path: path, BaseVersion: file.Version})
	}
	other.runCommand(3, "get", "/shows/open/scene", "-", "--version", fmt.Sprint(file.Version))
	renewal := &protocol.RenewLeaseRequest{
		Lease: lease.Lease, Sequence: 1, ObservedEpoch: lease.Epoch, PinnedVersions: []uint64{file.Version},
	}
	require.Equal(t, renewal.PinnedVersions, callCatalog(other, protocol.RenewLease, renewal).RejectedPins)

	pointer, err := block.DecodePointer(request.Pointer)
	require.NoError(t, err)
	pointer.Digest[0]++
	request.Pointer = pointer.Encode()
	require.Error(t, other.getBlock(address, request))

	foreignAttempt, foreignLease := owner.beginAttempt()
	requireDenied(other, protocol.Commit, &protocol.CommitRequest{Attempt: foreignAttempt})
	requireDenied(other, protocol.Commit, &protocol.CommitRequest{
		Attempt: attempt, AdditionalTransactions: []uint64{foreignAttempt.Transaction},
	})
	requireDenied(other, protocol.ResolveTransaction, &protocol.ResolveTransactionRequest{
		Transaction: foreignAttempt.Transaction,
	})
	requireDenied(other, protocol.RenewLease, &protocol.RenewLeaseRequest{Lease: foreignLease.Lease})
	requireDenied(other, protocol.RenewLease, &protocol.RenewLeaseRequest{
		Lease: lease.Lease, AbandonedTransactions: []uint64{foreignAttempt.Transaction},
	})
	requireDenied(other, protocol.ReleaseLease, &protocol.ReleaseLeaseRequest{Lease: foreignLease.Lease})
	content := []byte("content")
	pointer = block.NewPointer(
		block.ID{Transaction: block.TransactionID(foreignAttempt.Transaction), Partition: pointer.ID.Partition}, content)
	_, _, err = protocol.PutBlocks.CallWithPayload(t.Context(), other.Caller, address, &protocol.PutBlocksRequest{
		Store: request.Store, LeaseToken: foreignLease.Token, Blocks: []*protocol.BlockHeader{{Pointer: pointer.Encode()}},
	}, [][]byte{content})
	require.ErrorIs(t, err, errcode.PermissionDenied)
	require.Nil(t, callCatalog(owner, protocol.Commit, &protocol.CommitRequest{Attempt: foreignAttempt}).Refusal)
}

func TestMalformedRootsHarmNoOtherFile(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, newOptions())
	faulty := addUser(t, cluster, "faulty", "/show")
	cluster.MustRun(t, "put", writeLocalFile(t, 3), "/show/sound")
	sound, _, _ := faulty.locateRoot("/show/sound")

	attempt, _ := faulty.beginAttempt()
	root := proto.CloneOf(sound.Root)
	root.Family = attempt.Transaction
	result := callCatalog(faulty, protocol.Commit, newWrite(attempt, "/show/foreign", root, 0))
	require.ErrorIs(t, result.Refusal.Decode(), errcode.InvalidArgument)

	pointer, err := block.DecodePointer(root.Pointer)
	require.NoError(t, err)
	pointer.ID.Transaction = block.TransactionID(attempt.Transaction)
	root.Pointer, attempt.Number = pointer.Encode(), 1
	require.Nil(t, callCatalog(faulty, protocol.Commit, newWrite(attempt, "/show/dangling", root, 0)).Refusal)

	var started, current struct {
		CompletedCycles int `json:"completed_cycles"`
	}
	cluster.RunJSON(t, &started, "gc", "status")
	cluster.WaitUntil(t, func(status *protocol.ClusterStatus) bool {
		cluster.RunJSON(t, &current, "gc", "status")
		return current.CompletedCycles >= started.CompletedCycles+3 && strings.Contains(status.String(), "/show/dangling")
	})
	require.NotContains(t, faulty.runCommand(0, "status").Stdout+faulty.runCommand(0, "gc", "status").Stdout, "dangling")
	cluster.MustRun(t, "verify", "--data", "/show/sound")
}

func TestReaderCannotAddAnUnreadableTreeToAFamily(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, newOptions())
	faulty := addUser(t, cluster, "faulty", "/own")
	cluster.MustRun(t, "grant", "faulty", "read", "/library")
	cluster.MustRun(t, "put", writeLocalFile(t, 3), "/library/asset")
	faulty.runCommand(0, "clone", "/library/asset", "/own/clone")
	faulty.runCommand(0, "patch", "/own/clone", "--write", "1GiB="+writeLocalFile(t, 1))
	for _, path := range []string{"/library/asset", "/own/clone"} {
		base, _, _ := faulty.locateRoot(path)
		attempt, _ := faulty.beginAttempt()
		pointer, err := block.DecodePointer(base.Root.Pointer)
		require.NoError(t, err)
		pointer.ID.Transaction = block.TransactionID(attempt.Transaction)
		dangling, taller := proto.CloneOf(base.Root), proto.CloneOf(base.Root)
		dangling.Pointer = pointer.Encode()
		taller.Height, taller.Size = taller.Height+1, taller.Size*uint64(taller.Fanout)
		for _, root := range []*protocol.Root{dangling, taller} {
			attempt.Number++
			result := callCatalog(faulty, protocol.Commit, newWrite(attempt, "/own/copy", root, base.Version))
			require.ErrorContains(t, result.Refusal.Decode(), "is unreadable")
		}
	}
	faulty.runCommand(0, "patch", "/own/clone", "--truncate", fmt.Sprint(2*blockSize))
}
