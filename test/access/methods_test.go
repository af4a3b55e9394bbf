package access_test

import (
	"errors"
	"math"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/timbrel-animation/cowstore/internal/base/errcode"
	"github.com/timbrel-animation/cowstore/internal/base/rpc"
	"github.com/timbrel-animation/cowstore/internal/cli/provision"
	"github.com/timbrel-animation/cowstore/internal/model/protocol"
	"github.com/timbrel-animation/cowstore/internal/network/config"
	"github.com/timbrel-animation/cowstore/internal/testutil/testwait"
	"github.com/timbrel-animation/cowstore/test/clustertest"
)

// methodsByCallers has every RPC method, under the roles that may call it. "removed" is a removed block server, and
// "unlisted" a catalog replica that is not a member. A removed proxy may call none.
var methodsByCallers = map[string]string{
	"user admin": `Lookup ListDirectory ListHistory Commit Merge CloneDirectory WaitForTurn GetGCStatus ListQuotas
		ReportLocks SetLocks TestLock ListLocks ListTreeVersions ListFamilyVersions ComputeSignatures ReportUnreachable
		ListHeldVersions ListDamagedPartitions AwaitVerification ListKnownCatalogs ReadClock ListChanges WatchChanges
		CreateSnapshot RemoveSnapshot ScheduleSnapshots ListSnapshots ListSnapshotSchedules OpenView DiffTrees
		GetMirror ReadMirrorEntries ListMirrorChanges ClaimMirrorTasks
		ReadDirectories LoadDirectories RenewMountCache GetRestrictionMark CallLeader`,
	"user admin catalog": `PutBlocks GetBlock CheckBlock OpenLease RenewLease ReleaseLease ResolveTransaction
		SurveyVersions DeriveRanges ReservePut ReleasePut GetRelayedBlock`,
	"user admin catalog proxy":                               `GetRoutes`,
	"user admin catalog block-server proxy":                  `GetRouteTable RenewCertificate`,
	"user admin catalog block-server removed unlisted proxy": `Ping Watch`,
	"user admin catalog block-server unlisted proxy":         `GetSettings GetReplicaStatus ListCatalogReplicas`,
	"user admin catalog unlisted":                            `GetWritablePartitions`,
	"user admin unlisted":                                    `GetStatus ListProxies`,
	"admin": `GetRevision ResolveAssignment SetSettings ListServers SetServerState ListStores AddStore SetStoreState
		ListPins GetSpaceShares ConfigureVerification GetVerification GetClientLoad
		SetMaintenance GetRepairStatus ConfigureRepair ConfigureGC RunGC ListVersions Purge
		AddCatalogReplica RemoveCatalogReplica TrustCatalogDisk RemoveProxy
		AddUser ListUsers RevokeUser SetGrant SetQuota ListAuditRecords ListLeases EndLease GetUncommittedBytes
		GetBackupStatus SetBackupSchedule ReadBackup RecordVerification GetUpgradeStatus FinalizeUpgrade`,
	"admin catalog":          `ListVersionRoots GetVersionDescriptions`,
	"admin catalog unlisted": `GetNodeProgram GetSeenRevision GetSavedRevocations`,
	"catalog": `SampleBlocks AttributeBlocks
		CheckNode FoldPatches VerifyTree ReportAgreement WriteBackupCopy WriteBackup GetLocalBackup
		ForwardAuditRecord FlushAuditQueue ReadAuditArchive
		AwaitPreparation OpenStore CloseStore GetKeepalive`,
	"catalog unlisted": `DeliverEnvelope OpenImage ReadImage HashState HashGCInput ReportDivergence SyncWitness
		GetLeaderTime DeliverEnvelopes`,
	"block-server": `GetInitialSweepState ListRoutes ListPartition CopyBlocks CopyRelayedBlock
		InspectBlocks PollGC ScanShard GetSweepPlan GetUnusedTransactions ReadNodes DeliverChunk ForwardPayload`,
	"block-server removed":                `ListClosedTransactions AuthorizeUpload SendKeepalive`,
	"block-server removed proxy":          `AuthorizeDownload`,
	"block-server removed unlisted":       `SendServerHeartbeat`,
	"block-server removed unlisted proxy": `ListRevocations`,
	"catalog block-server proxy":          `SetNodeLabels`,
	"catalog proxy":                       `SendKeepaliveSummary`,
	"proxy": `AwaitCredits RegisterProxy ReadChangeFeeds ListChangeKeys
		SubscribeCache RenewProxyCache`,
}

var decodeErrorPattern = regexp.MustCompile(`decode (\w+) request`)

// callUndecodable sends a request that passes the access checks at most, and then fails to decode.
func (u *user) callUndecodable(address string, methodID uint16) error {
	_, err := u.Caller.Call(u.t.Context(), address, &rpc.Descriptor{ID: methodID}, []byte{0xff}, nil)
	return err
}

// openNode returns a node's identity. Without a kind, its certificate is like those that v0.1.0 issued.
func openNode(t *testing.T, cluster *clustertest.Cluster, name string, kind rpc.NodeKind) *user {
	authority, err := provision.Open(filepath.Dir(cluster.AdminConfigPath()))
	require.NoError(t, err)
	identity, err := authority.IssueClient(rpc.Peer{Name: name, Role: rpc.RoleServer, Kind: kind})
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "node.toml")
	require.NoError(t, config.Save(path, identity))
	return openUser(t, path)
}

func TestEveryMethodAgainstEveryRole(t *testing.T) {
	t.Parallel()
	options := newOptions()
	options.BlockServerCount, options.ProxyCount = 4, 2
	cluster := clustertest.Start(t, options)
	cluster.MustRun(t, "proxy", "remove", "proxy-2")
	cluster.MustRun(t, "server", "remove", "block-server-4")
	admin, methodIDsByAddress := openUser(t, cluster.AdminConfigPath()), map[string][]uint16{}
	removed, removedProxy := openNode(t, cluster, "block-server-4", ""), openNode(t, cluster, "proxy-2", rpc.KindProxy)
	for _, node := range listNodes(t, cluster) {
		if strings.HasPrefix(node.Name, "catalog-") || node.Name == "block-server-1" {
			methodIDsByAddress[node.Address] = admin.listServedMethodIDs(node.Address)
			waitForRemoval(removed, node.Address)
		}
	}
	expected := map[string]string{}
	for roles, methods := range methodsByCallers {
		for method := range strings.FieldsSeq(methods) {
			expected[method] = roles
		}
	}
	artist := addUser(t, cluster, "artist", "/show")
	roles := []string{"user", "admin", "catalog", "block-server", "removed", "unlisted", "proxy", "removed-proxy"}
	for _, kinds := range []struct{ catalog, blockServer rpc.NodeKind }{{rpc.KindCatalog, rpc.KindBlockServer}, {}} {
		actual := map[string]string{}
		for index, caller := range []*user{
			artist, admin, openNode(t, cluster, "catalog-1", kinds.catalog),
			openNode(t, cluster, "block-server-2", kinds.blockServer), openNode(t, cluster, "block-server-4", kinds.blockServer),
			openNode(t, cluster, "former-catalog", kinds.catalog),
			// A proxy gains nothing from the name of another node.
			openNode(t, cluster, "catalog-1", rpc.KindProxy), removedProxy,
		} {
			for method := range caller.listPermittedMethods(methodIDsByAddress, roles[index] == "unlisted") {
				actual[method] = strings.TrimSpace(actual[method] + " " + roles[index])
			}
		}
		require.Equal(t, expected, actual, "certificates with kinds=%v", kinds)
	}
}

func waitForRemoval(removed *user, address string) {
	var err error
	testwait.Until(removed.t, clustertest.Timeout, pollInterval, func() bool {
		err = errors.Join(removed.callUndecodable(address, protocol.PollGC.ID),
			removed.callUndecodable(address, protocol.CopyBlocks.ID))
		return strings.Contains(err.Error(), string(rpc.KindRemoved))
	}, func() any { return err })
}

// listServedMethodIDs tries every ID that the wire format has.
func (u *user) listServedMethodIDs(address string) (methodIDs []uint16) {
	const workerCount = 32
	var isServed [math.MaxUint16 + 1]bool
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for id := worker; id < len(isServed); id += workerCount {
				isServed[id] = errcode.Classify(u.callUndecodable(address, uint16(id))) != errcode.UnsupportedVersion
			}
		})
	}
	workers.Wait()
	for id := range isServed {
		if isServed[id] {
			methodIDs = append(methodIDs, uint16(id))
		}
	}
	return methodIDs
}

// listPermittedMethods also requires that each refusal is final, unless mayBeRetryable.
func (u *user) listPermittedMethods(methodIDsByAddress map[string][]uint16, mayBeRetryable bool) map[string]bool {
	methods := map[string]bool{}
	for address, methodIDs := range methodIDsByAddress {
		for _, id := range methodIDs {
			err := u.callUndecodable(address, id)
			require.Error(u.t, err)
			if match := decodeErrorPattern.FindStringSubmatch(err.Error()); match != nil {
				methods[match[1]] = true
			} else if errcode.Classify(err) != errcode.UnsupportedVersion {
				require.Regexp(u.t, "requires role=|may not call|was removed", err.Error())
				if !mayBeRetryable {
					require.ErrorIs(u.t, err, errcode.PermissionDenied)
				}
			}
		}
	}
	return methods
}

func TestAuthorityFileAddsAnAdministratorAndNodeFilesDoNot(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, newOptions())
	cluster.MustRun(t, "user", "add", "lost", "--admin", "--output", filepath.Join(t.TempDir(), "lost.toml"))
	cluster.MustRun(t, "user", "revoke", "admin")

	path := filepath.Join(t.TempDir(), "operator.toml")
	arguments := []string{"user", "add", "operator", "--admin", "--output", path}
	openNode(t, cluster, "block-server-1", "").runCommand(exitRefused, arguments...)
	clustertest.RequireExitCode(t, 0,
		clustertest.NewCommand(t, append(arguments, "--dir", filepath.Dir(cluster.AdminConfigPath()))...))
	openUser(t, path).runCommand(0, "user", "revoke", "lost")
}
